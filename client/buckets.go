package client

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// markerTimeout bounds the steps of HeadBucket that only save work, so that they cannot make it fail.
const markerTimeout = 3 * time.Second

// Bucket is the first segment of names.
//
// A bucket exists while it contains a document or has a marker, which is an empty object under the
// bucket's name. Put therefore creates a bucket at no cost, and a marker keeps it in existence while it is empty.
// A collection is a bucket that always exists, and has no marker.
type Bucket struct {
	Name      string
	CreatedAt time.Time // The time of the marker. Zero if there is none.
}

// CreateBucket stores the marker of a bucket. It returns ErrBucketExists if the marker exists.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	err := c.checkBucket(bucket)
	if c.isCollection(bucket) {
		err = protocol.NewError(CodePreconditionFailed, "it is a collection")
	} else if err == nil {
		_, err = c.putMarker(ctx, bucket)
	}
	if GetCode(err) == CodePreconditionFailed {
		err = classifyError(CodePreconditionFailed, ErrBucketExists, "nothing changed")
	}
	return wrapError("create bucket", bucket, err)
}

// HeadBucket returns a bucket, or ErrNotFound. It needs one request if the bucket has a marker.
// Otherwise it searches all groups for a document and, if it finds one and may write, stores the marker.
func (c *Client) HeadBucket(ctx context.Context, bucket string) (Bucket, error) {
	if err := c.checkBucket(bucket); err != nil {
		return Bucket{}, wrapError("head bucket", bucket, err)
	}
	if c.isCollection(bucket) {
		return Bucket{Name: bucket}, nil
	}
	createdAt, err := c.findBucket(ctx, bucket)
	if err != nil {
		return Bucket{}, wrapError("head bucket", bucket, err)
	}
	return Bucket{Name: bucket, CreatedAt: createdAt}, nil
}

func (c *Client) findBucket(ctx context.Context, bucket string) (createdAt time.Time, err error) {
	statContext, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	marker, markerErr := c.statTarget(statContext, c.resolveName(bucket))
	if markerErr == nil {
		return marker.ModifiedAt, nil
	}
	isUsed, err := c.hasDocument(ctx, bucket)
	switch {
	case err != nil:
		return time.Time{}, err
	case !isUsed:
		marker, err = c.statTarget(ctx, c.resolveName(bucket))
		return marker.ModifiedAt, explainMissingBucket(err)
	case GetCode(markerErr) == CodeNotFound:
		putContext, cancel := context.WithTimeout(ctx, markerTimeout)
		defer cancel()
		marker.Info, _ = c.putMarker(putContext, bucket)
	}
	return marker.ModifiedAt, nil
}

// DeleteBucket removes an empty bucket. It returns ErrBucketNotEmpty or ErrNotFound otherwise.
// A concurrent Put is not lost: it creates the bucket again.
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	if err := c.checkBucket(bucket); err != nil {
		return wrapError("delete bucket", bucket, err)
	}
	if c.isCollection(bucket) {
		return wrapError("delete bucket", bucket, protocol.NewError(CodeDenied, "it is a collection, which cannot be removed"))
	}
	isUsed, err := c.hasDocument(ctx, bucket)
	if isUsed {
		err = classifyError(CodePreconditionFailed, ErrBucketNotEmpty, "nothing changed")
	}
	if err == nil {
		err = explainMissingBucket(c.deleteObject(ctx, c.resolveName(bucket), DeleteOptions{}))
	}
	return wrapError("delete bucket", bucket, err)
}

// ListBuckets returns all buckets, sorted by name.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	buckets := map[string]Bucket{}
	for entry, err := range c.newScan(ListOptions{}, true).iterateEntries(ctx, c.session.GetArchive().ListGroupIDs()) {
		if err != nil {
			return nil, wrapError("list", "", err)
		}
		name := strings.TrimSuffix(entry.Name, sealing.Separator)
		if _, isKnown := buckets[name]; !isKnown || !entry.IsDirectory {
			buckets[name] = Bucket{Name: name, CreatedAt: entry.ModifiedAt}
		}
	}
	return slices.SortedFunc(maps.Values(buckets), func(a, b Bucket) int { return strings.Compare(a.Name, b.Name) }), nil
}

// RepairBuckets stores each bucket marker again whose copy is lost. Until then, the marker counts as a copy of its holder.
func (c *Client) RepairBuckets(ctx context.Context) error {
	if c.session.GetSelf().Collections != "" {
		return nil
	}
	for query := (protocol.ListRecords{Shallow: true, Scope: protocol.ArchiveScope}); ; {
		page, err := callGroup[*protocol.RecordPage](ctx, c, 0, new(query), markerTimeout) // The markers are the first records of group 0.
		if err != nil {
			return wrapError("repair buckets", "", err)
		}
		page.Records = slices.DeleteFunc(page.Records, func(record protocol.Record) bool { return !sealing.IsBucketMarker(record.Label.Object) })
		for index := range page.Records {
			if err := c.repairMarker(ctx, &page.Records[index]); err != nil {
				return wrapError("repair buckets", "", err)
			}
		}
		query.Start = page.Next
		if !page.HasMore || !sealing.IsBucketMarker(page.Next) {
			return nil
		}
	}
}

func (c *Client) repairMarker(ctx context.Context, sealed *protocol.Record) error {
	if sealed.Damage != CodeMissing && sealed.Damage != CodeCorrupt && !c.IsPeerRetired(sealed.GetHolder()) {
		return nil
	}
	marker, isListed, _ := c.newScan(ListOptions{}, true).openListedRecord(sealed) // A listing reports an unreadable record.
	if !isListed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	_, err := c.putObject(ctx, marker.Name, strings.NewReader(""), &PutOptions{Precondition: RequireVersion(marker.Version), ModifiedAt: marker.ModifiedAt})
	if GetCode(err) == CodePreconditionFailed {
		return nil
	}
	return err
}

func (c *Client) putMarker(ctx context.Context, bucket string) (Info, error) {
	return c.putObject(ctx, bucket, strings.NewReader(""), &PutOptions{Precondition: RequireAbsence()})
}

// hasDocument needs every group only to prove that a bucket is empty.
func (c *Client) hasDocument(ctx context.Context, bucket string) (bool, error) {
	options := ListOptions{Prefix: bucket + sealing.Separator, ContinueOnError: true, RecordsOnly: true}
	for _, err := range c.newScan(options, true).iterateEntries(ctx, c.session.GetArchive().ListGroupIDs()) {
		return err == nil, err
	}
	return false, nil
}

func explainMissingBucket(err error) error {
	if GetCode(err) == CodeNotFound {
		return protocol.NewError(CodeNotFound, "the bucket does not exist")
	}
	return err
}
