package gateway

import (
	"cmp"
	"context"
	"errors"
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
	if errors.Is(err, client.ErrNotFound) {
		err = cmp.Or(b.guard.CheckAbsence(ctx, &current.guarded, joinName(bucket, key)), err)
	}
	if err != nil {
		return nil, b.convertReadError(ctx, bucket, err)
	}
	b.guard.ConfirmLookup(ctx, &current.guarded, &record)
	b.guard.RecordLookup(&current.guarded, &record)
	current.sourceName, current.sourceVersion, current.sourceETag = record.Name, record.Version, record.GetETag()
	return current.checkRecord(key, &record)
}

// checkRecord returns an object without contents, or the error of a read condition.
func (c *call) checkRecord(key string, record *client.Record) (*gofakes3.Object, error) {
	info := c.guarded.DescribeObject(record)
	isRead := c.operation == getObject || c.operation == headObject
	if isRead {
		info.Metadata = encodeMetadata(info.Metadata, c.guarded.NeedsSimpleHeaders())
	}
	object, code := describeObject(key, &info), c.readConditions.checkRecord(record)
	if isRead {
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
		if record, err := b.client.Stat(ctx, joinName(bucket, key)); err == nil && current.readConditions.checkRecord(&record) == gofakes3.ErrNotModified {
			return current.checkRecord(key, &record)
		} else if err != nil && client.GetCode(err) != client.CodeUnrecovered { // A copy may be readable before its attributes are restored.
			return nil, b.convertReadError(ctx, bucket, err)
		}
	}
	for deadline := time.Now().Add(maxHoldDuration); ; {
		object, reader, err := b.openObject(ctx, bucket, key, byteRange)
		if err != nil {
			return nil, err
		}
		if current.operation != getObject {
			if err := b.guard.CheckPartSource(&current.guarded, reader); err != nil {
				_ = reader.Close()
				return nil, current.convertError(err)
			}
			return object, nil
		}
		if object.Contents, err = b.startDownload(current, reader, deadline); err == nil {
			return object, nil
		}
		current.etag = ""
		isSuperseded := client.GetCode(err) == client.CodeSuperseded
		// The client may have the other ranges of the replaced version. It would repeat a 503, and so get the new one too.
		if isSuperseded && reader.Length < reader.Size && !current.isConditionalRead() {
			err, isSuperseded = gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the object was replaced during the read of this range: start the download again"), false
		}
		if !isSuperseded || time.Now().After(deadline) {
			return nil, current.convertError(err)
		}
	}
}

// isConditionalRead reports whether the call names the version that it expects.
func (c *call) isConditionalRead() bool { return c.readConditions.ifMatch != "" || c.ifRange != "" }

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
	current, name := getCall(ctx), joinName(bucket, key)
	reader, err := b.guard.OpenReader(ctx, &current.guarded, name, func() (*client.Reader, error) { return b.waitForReader(ctx, name, options) })
	if err != nil {
		return nil, b.convertReadError(ctx, bucket, err)
	}
	if current.sourceVersion != 0 && current.sourceVersion != reader.Version {
		_ = reader.Close()
		return nil, current.convertError(gofakes3.ErrorMessage(errServiceUnavailable, "the source was overwritten during the copy; retry"))
	}
	return reader, nil
}

// waitForReader repeats a read that the holder refuses as overloaded, while this gateway's own reads of name may be the cause.
func (b *backend) waitForReader(ctx context.Context, name string, options client.GetOptions) (*client.Reader, error) {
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
	return reader, err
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
