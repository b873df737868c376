package gateway

import (
	"context"
	"errors"
	"io"
	"maps"

	"github.com/rclone/gofakes3"
	"golang.org/x/sync/errgroup"

	"custody/client"
)

const deleteConcurrency = 64

// PutObject reads the call's body directly, because the reader of gofakes3 stops before the trailer.
func (b *backend) PutObject(ctx context.Context, bucket, key string, headers map[string]string, _ io.Reader, size int64) (gofakes3.PutObjectResult, error) {
	current := getCall(ctx)
	options := newPutOptions(headers)
	options.Finalize = recordChecksum(current.body)
	info, err := b.storeObject(ctx, joinName(bucket, key), current.body, size, options)
	if err == nil {
		// The retry of an applied write leaves its body unread, and the SDK is still sending it.
		_, _ = io.Copy(io.Discard, current.body)
	}
	return gofakes3.PutObjectResult{ETag: quoteETag(info.GetETag())}, current.convertError(err)
}

func (b *backend) CopyObject(ctx context.Context, sourceBucket, sourceKey, bucket, key string, headers map[string]string) (gofakes3.CopyObjectResult, error) {
	source, err := b.openReader(ctx, sourceBucket, sourceKey, client.GetOptions{})
	if err != nil {
		return gofakes3.CopyObjectResult{}, err
	}
	defer source.Close()
	options := newPutOptions(headers)
	// The copy has no parts, so a composite checksum does not describe it.
	options.Checksums = maps.Clone(source.Checksums)
	maps.DeleteFunc(options.Checksums, func(_, value string) bool { return isCompositeChecksum(value) })
	info, err := b.storeObject(ctx, joinName(bucket, key), source, source.Size, options)
	result := gofakes3.CopyObjectResult{ETag: quoteETag(info.GetETag()), LastModified: gofakes3.NewContentTime(info.ModifiedAt)}
	return result, getCall(ctx).convertError(err)
}

// storeObject applies the call's conditions, and at most one of its attempts. size is -1 if it is unknown.
func (b *backend) storeObject(ctx context.Context, name string, body io.Reader, size int64, options client.PutOptions) (client.Info, error) {
	current := getCall(ctx)
	precondition, violation := b.resolveConditions(ctx, name, current.conditions)
	if violation != nil && (current.invocationID == "" || !isViolation(violation)) {
		return client.Info{}, violation
	}
	if size < 0 {
		size = client.MaxDocumentSize
	}
	if err := b.spoolBytes.Acquire(ctx, size); err != nil {
		return client.Info{}, err
	}
	defer b.spoolBytes.Release(size)
	options.Precondition, options.Token = precondition, b.tokens.getToken(current.invocationID, name)
	info, err := b.client.Put(ctx, name, body, options)
	if !errors.Is(err, client.ErrPreconditionFailed) || current.conditions.ifMatch == "" {
		return info, err
	}
	if violation == nil {
		violation = b.explainConflict(ctx, name, current.conditions)
	}
	return client.Info{}, violation
}

func (b *backend) DeleteObject(ctx context.Context, bucket, key string) (gofakes3.ObjectDeleteResult, error) {
	return gofakes3.ObjectDeleteResult{}, getCall(ctx).convertError(b.removeObject(ctx, joinName(bucket, key)))
}

// DeleteMulti implements DeleteObjects.
func (b *backend) DeleteMulti(ctx context.Context, bucket string, keys ...string) (gofakes3.MultiDeleteResult, error) {
	failures := make([]error, len(keys))
	var deletions errgroup.Group
	deletions.SetLimit(deleteConcurrency)
	for index, key := range keys {
		deletions.Go(func() error {
			failures[index] = b.removeObject(ctx, joinName(bucket, key))
			return nil
		})
	}
	var result gofakes3.MultiDeleteResult
	err := deletions.Wait()
	for index, key := range keys {
		if failures[index] == nil {
			result.Deleted = append(result.Deleted, gofakes3.ObjectID{Key: key})
			continue
		}
		failure := gofakes3.ErrorResultFromError(convertToS3Error(failures[index]))
		failure.Key = key
		result.Error = append(result.Error, failure)
	}
	return result, err
}

// removeObject succeeds for an absent object, as S3 does.
func (b *backend) removeObject(ctx context.Context, name string) error {
	err := b.client.Delete(ctx, name, client.DeleteOptions{Token: b.tokens.getToken(getCall(ctx).invocationID, name)})
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}
