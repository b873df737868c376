package gateway

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// HeadObject also precedes a copy, whose source it checks.
func (b *backend) HeadObject(ctx context.Context, bucket, key string) (*gofakes3.Object, error) {
	current := getCall(ctx)
	record, err := b.client.Stat(ctx, joinName(bucket, key))
	if err == nil && current.operation != headObject {
		err = record.CheckDamage()
	}
	if errors.Is(err, client.ErrNotFound) && current.caller.isS3fs() {
		if fallbackErr := b.checkFallbackLookup(ctx, bucket, key); fallbackErr != nil {
			err = fallbackErr
		} else if directory, isLastLookup := strings.CutSuffix(key, s3fsFolderSuffix); isLastLookup {
			err = cmp.Or(b.checkDirectoryAbsence(ctx, joinName(bucket, directory+"/")), err)
		}
	}
	if err != nil {
		return nil, b.convertReadError(ctx, bucket, err)
	}
	if current.operation == headObject {
		b.falseComparisons.recordLookup(current.caller, &record)
		b.descriptions.recordPlaceholder(&record)
		b.descriptions.recordLookup(current, &record.Info)
	} else {
		current.hasPlaceholderSource = b.descriptions.hasPlaceholder(getPlaceholderETag(&record.Info))
	}
	current.sourceName, current.sourceVersion = record.Name, record.Version
	return current.checkRecord(key, &record)
}

// s3fsFolderSuffix ends the key of the last HeadObject by which s3fs 1.90 looks a path up.
const s3fsFolderSuffix = "_$folder$"

// checkDirectoryAbsence returns an error unless no name has prefix. s3fs lists prefix next,
// and returns the result of its last HeadObject if that listing is empty or fails.
func (b *backend) checkDirectoryAbsence(ctx context.Context, prefix string) error {
	for _, err := range b.client.ListDirectory(ctx, prefix) { // List would request pages of the whole subtree.
		return cmp.Or(err, gofakes3.ErrorMessage(errOperationAborted, "the directory exists without a marker; list it"))
	}
	return nil
}

// checkFallbackLookup returns an error if key names a directory, and a file with that name may exist. s3fs asks for
// the directory after its lookup of the file has failed, and believes the last answer. After a 404 it would open the file as empty.
func (b *backend) checkFallbackLookup(ctx context.Context, bucket, key string) error {
	fileKey := strings.TrimSuffix(strings.TrimSuffix(key, "/"), s3fsFolderSuffix)
	if fileKey == key || fileKey == "" {
		return nil
	}
	record, err := b.client.StatRecord(ctx, joinName(bucket, fileKey))
	if errors.Is(err, client.ErrNotFound) || err == nil && record.Size == 0 { // An empty object may stand for the directory.
		return nil
	}
	// A listing of the parent makes this lookup too, and s3fs would repeat it for 90 s after a 503.
	return cmp.Or(err, gofakes3.ErrorMessage(errOperationAborted, "a file has the name of this directory; repeat its HeadObject"))
}

// checkRecord returns an object without contents, or the error of a read condition.
func (c *call) checkRecord(key string, record *client.Record) (*gofakes3.Object, error) {
	info := getPublishedInfo(record)
	if c.caller.isBotocore() || c.caller.isS3fs() { // They compare no metadata, and may store it again by a copy.
		info.Metadata = record.Metadata
	}
	object, code := describeObject(key, &info), c.readConditions.evaluate(record)
	if c.operation == getObject || c.operation == headObject {
		c.etag = info.GetETag()
	} else if code != "" {
		code = gofakes3.ErrPreconditionFailed
	}
	if code == gofakes3.ErrNotModified {
		for _, name := range []string{"Cache-Control", "Expires", "Last-Modified"} {
			if value, exists := object.Metadata[name]; exists {
				c.response.Header().Set(name, value)
			}
		}
	}
	if code != "" {
		return nil, code
	}
	return object, nil
}

// GetObject also opens the source of UploadPartCopy, and serves HeadObject with a range.
func (b *backend) GetObject(ctx context.Context, bucket, key string, byteRange *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	current := getCall(ctx)
	if current.operation == headObject {
		object, err := b.HeadObject(ctx, bucket, key)
		if err == nil && current.matchIfRange() {
			object.Range, err = clampRange(byteRange, object.Size).Range(object.Size)
		}
		return object, err
	}
	if current.readConditions.ifNoneMatch != "" {
		// The holder confirms its copy, but sends none of it. Any other result is left to the read.
		if record, err := b.client.Stat(ctx, joinName(bucket, key)); err == nil && current.readConditions.evaluate(&record) == gofakes3.ErrNotModified {
			return current.checkRecord(key, &record)
		} else if err != nil && client.GetCode(err) != client.CodeUnrecovered { // A copy may be readable before its attributes are restored.
			return nil, b.convertReadError(ctx, bucket, err)
		}
	}
	for deadline := time.Now().Add(maxHoldDuration); ; {
		object, reader, err := b.openObject(ctx, bucket, key, byteRange)
		if err == nil && current.operation != getObject && current.caller.isS3fs() && b.descriptions.isUnexpected(current, reader) {
			_ = reader.Close()
			return nil, current.convertError(gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the source was replaced after this client looked it up: open it again"))
		}
		if err != nil || current.operation != getObject {
			return object, err
		}
		if object.Contents, err = b.startDownload(current, reader, deadline); err == nil {
			return object, nil
		}
		if current.etag = ""; client.GetCode(err) != client.CodeSuperseded || time.Now().After(deadline) {
			return nil, current.convertError(err)
		}
	}
}

// matchIfRange requires etag. A date never matches: two versions may have the same Last-Modified.
func (c *call) matchIfRange() bool { return c.ifRange == "" || c.ifRange == quoteETag(c.etag) }

// openObject returns an object whose Contents is reader.
func (b *backend) openObject(
	ctx context.Context, bucket, key string, byteRange *gofakes3.ObjectRangeRequest,
) (object *gofakes3.Object, reader *client.Reader, err error) {
	current := getCall(ctx)
	if reader, err = b.openReader(ctx, bucket, key, newGetOptions(byteRange)); err != nil {
		return nil, nil, err
	}
	object, err = current.checkRecord(key, &client.Record{Info: reader.Info})
	if err == nil && byteRange != nil && !current.matchIfRange() {
		_ = reader.Close() // Closing a client.Reader cannot fail.
		current.etag = ""
		return b.openObject(ctx, bucket, key, nil)
	}
	if err == nil {
		object.Contents = reader
		object.Range, err = clampRange(byteRange, object.Size).Range(object.Size)
	}
	if err != nil {
		_ = reader.Close()
		return nil, nil, err
	}
	return object, reader, nil
}

// openReader refuses any version but the one that an earlier HeadObject of the call returned.
func (b *backend) openReader(ctx context.Context, bucket, key string, options client.GetOptions) (*client.Reader, error) {
	name := joinName(bucket, key)
	if err := b.failedHeads.takeRefusal(ctx, name); err != nil {
		return nil, getCall(ctx).convertError(err)
	}
	requestReader := func() (*client.Reader, error) {
		b.openingReads.addDownload(name)
		defer b.openingReads.removeDownload(name)
		return b.client.Get(ctx, name, options)
	}
	reader, err := requestReader()
	// The AWS tools request ten ranges at once, which is more than a slow holder admits.
	for hasSlept := false; client.GetCode(err) == protocol.CodeOverloaded; {
		b.openingReads.awaitAllDownloads(ctx, name, maxHoldDuration) // A slow holder takes seconds to answer a read that it has admitted.
		isRunning := b.downloads.awaitOtherDownload(ctx, name)
		if !isRunning && (hasSlept || concurrency.SleepFor(ctx, overloadRetryDelay) != nil) {
			break
		}
		hasSlept = !isRunning
		reader, err = requestReader()
	}
	if errors.Is(err, client.ErrNotFound) && getCall(ctx).caller.isS3fs() { // It takes the body of a 404 for that of a range.
		err = gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the object was deleted after this client opened it")
	}
	if err != nil {
		return nil, b.convertReadError(ctx, bucket, err)
	}
	if current := getCall(ctx); current.sourceVersion != 0 && current.sourceVersion != reader.Version {
		_ = reader.Close()
		return nil, current.convertError(gofakes3.ErrorMessage(errServiceUnavailable, "the source was overwritten during the copy; retry"))
	}
	return reader, nil
}

// convertReadError distinguishes a missing bucket from a missing key, if the archive can tell.
func (b *backend) convertReadError(ctx context.Context, bucket string, err error) error {
	if errors.Is(err, client.ErrNotFound) {
		if bucketErr := b.buckets.requireBucket(ctx, bucket); gofakes3.HasErrorCode(bucketErr, gofakes3.ErrNoSuchBucket) {
			return bucketErr
		}
	}
	return getCall(ctx).convertError(err)
}

// clampRange limits the end of a range, or the length of a suffix, to size. gofakes3 rejects
// a suffix that is longer than the object, and overflows on an end near the largest integer.
func clampRange(byteRange *gofakes3.ObjectRangeRequest, size int64) *gofakes3.ObjectRangeRequest {
	if byteRange == nil {
		return nil
	}
	clamped := *byteRange
	clamped.End = min(clamped.End, size)
	return &clamped
}

func newGetOptions(byteRange *gofakes3.ObjectRangeRequest) client.GetOptions {
	switch byteRange = clampRange(byteRange, client.MaxDocumentSize); {
	case byteRange == nil:
		return client.GetOptions{}
	case byteRange.FromEnd:
		return client.GetOptions{Offset: -byteRange.End}
	case byteRange.End < byteRange.Start: // The range has no end, or starts beyond every document.
		return client.GetOptions{Offset: byteRange.Start}
	}
	return client.GetOptions{Offset: byteRange.Start, Length: byteRange.End - byteRange.Start + 1}
}
