package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// HeadObject also precedes a copy, whose source conditions gofakes3 evaluates on the result.
func (b *backend) HeadObject(ctx context.Context, bucket, key string) (*gofakes3.Object, error) {
	current := getCall(ctx)
	if current.operation == deleteObject || current.operation == deleteObjects {
		// gofakes3 is about to evaluate a delete condition, but not atomically with the delete.
		return nil, gofakes3.ErrorMessage(gofakes3.ErrNotImplemented, "the gateway does not implement conditional deletes")
	}
	record, err := b.client.Stat(ctx, joinName(bucket, key))
	if err == nil {
		err = record.CheckDamage()
	}
	if err != nil {
		return nil, b.convertReadError(ctx, bucket, err)
	}
	current.sourceVersion = record.Version
	if current.operation == headObject {
		current.etag = record.GetETag()
	}
	return describeObject(key, &record.Info), nil
}

// GetObject also opens the source of UploadPartCopy, and serves HeadObject with a range.
func (b *backend) GetObject(ctx context.Context, bucket, key string, byteRange *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	current := getCall(ctx)
	var object *gofakes3.Object
	var err error
	if current.method == http.MethodHead {
		object, err = b.HeadObject(ctx, bucket, key)
	} else if object, err = b.findUnmodifiedObject(ctx, bucket, key); object == nil && err == nil {
		object, err = b.openObject(ctx, bucket, key, newGetOptions(byteRange))
	}
	if err != nil {
		return nil, err
	}
	// A date never matches: two versions may have the same Last-Modified.
	if byteRange != nil && current.ifRange != "" && current.ifRange != quoteETag(current.etag) {
		_ = object.Contents.Close()
		current.etag = ""
		return b.GetObject(ctx, bucket, key, nil)
	}
	if object.Range, err = clampRange(byteRange, object.Size).Range(object.Size); err != nil {
		_ = object.Contents.Close() // Closing a client.Reader cannot fail.
		return nil, err
	}
	return object, nil
}

// findUnmodifiedObject returns the object without contents if the witnesses' record satisfies If-None-Match, and otherwise nil.
// gofakes3 then sends no body, so the holder need not be asked.
func (b *backend) findUnmodifiedObject(ctx context.Context, bucket, key string) (object *gofakes3.Object, err error) {
	current := getCall(ctx)
	if current.ifNoneMatch == "" {
		return nil, nil
	}
	record, err := b.client.StatRecord(ctx, joinName(bucket, key))
	if err != nil && client.GetCode(err) != client.CodeUnrecovered { // A copy may be readable before its attributes are restored.
		return nil, b.convertReadError(ctx, bucket, err)
	}
	if err == nil && record.Damage == client.CodeOK && matchEncodedETag(current.ifNoneMatch, record.GetETag()) {
		current.etag, object = record.GetETag(), describeObject(key, &record.Info)
	}
	return object, nil
}

func (b *backend) openObject(ctx context.Context, bucket, key string, options client.GetOptions) (*gofakes3.Object, error) {
	reader, err := b.openReader(ctx, bucket, key, options)
	if err != nil {
		return nil, err
	}
	if current := getCall(ctx); current.operation == getObject {
		current.etag = reader.GetETag()
	}
	object := describeObject(key, &reader.Info)
	object.Contents = reader
	return object, nil
}

// openReader refuses any version but the one that an earlier HeadObject of the call returned.
func (b *backend) openReader(ctx context.Context, bucket, key string, options client.GetOptions) (*client.Reader, error) {
	reader, err := b.client.Get(ctx, joinName(bucket, key), options)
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

// matchEncodedETag reports whether a condition that encodeETagConditions has converted includes etag.
func matchEncodedETag(list, etag string) bool {
	return list == "*" || slices.Contains(strings.Split(list, ","), quoteETag(hex.EncodeToString([]byte(etag))))
}
