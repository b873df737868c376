package gateway

import (
	"context"
	"crypto/md5"
	"errors"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/rclone/gofakes3"
	"golang.org/x/sync/semaphore"

	"custody/client"
	"custody/internal/protocol"
)

const (
	deleteConcurrency = 64
	// deleteSlotTimeout ends a delete's share of deleteConcurrency, so that a group without a majority does not delay the others.
	deleteSlotTimeout = 500 * time.Millisecond
)

// PutObject reads the call's body directly, because the reader of gofakes3 stops before the trailer.
func (b *backend) PutObject(ctx context.Context, _, _ string, headers map[string]string, _ io.Reader, _ int64) (gofakes3.PutObjectResult, error) {
	current, options := getCall(ctx), newPutOptions(headers)
	options.ExpectedSize = current.body.GetSize()
	var digest [md5.Size]byte
	options.Finalize = func(attributes *client.Attributes) error {
		digest = attributes.MD5
		return recordChecksum(current.body)(attributes)
	}
	body := b.drainBody(io.MultiReader(current.body, endSignal(current.response.startInterimResponses)), options.ExpectedSize)
	info, err := b.storeObject(ctx, body, options)
	body.stopDraining()
	if err == nil {
		current.etag, err = checkStoredBody(&info, digest)
	}
	return gofakes3.PutObjectResult{}, current.convertError(err)
}

// CopyObject leaves its result to the responseWriter.
func (b *backend) CopyObject(ctx context.Context, sourceBucket, sourceKey, _, _ string, headers map[string]string) (gofakes3.CopyObjectResult, error) {
	current := getCall(ctx)
	source, err := b.openReader(ctx, sourceBucket, sourceKey, client.GetOptions{})
	if err != nil {
		return gofakes3.CopyObjectResult{}, err
	}
	defer source.Close()
	options := newPutOptions(headers)
	if source.Name == current.getName() { // A change of the metadata is no new deposit.
		current.replacedVersion = source.Version
		if options.Evidence, err = source.ReadStoredEvidence(); err != nil {
			return gofakes3.CopyObjectResult{}, current.convertError(err)
		}
	}
	options.ExpectedSize = source.Size
	// The copy has no parts, so a composite checksum does not describe it.
	options.Checksums = maps.Clone(source.Checksums)
	maps.DeleteFunc(options.Checksums, func(_, value string) bool { return isCompositeChecksum(value) })
	var body io.Reader = convertingReader{current, source}
	if current.checksumAlgorithm != "" {
		if body, options.Finalize, err = computeChecksum(body, current.checksumAlgorithm); err != nil {
			return gofakes3.CopyObjectResult{}, err
		}
	}
	info, err := b.storeObject(ctx, body, options)
	if err == nil {
		current.copyResult = &info
	}
	return gofakes3.CopyObjectResult{}, current.convertError(err)
}

// storeObject stores body as the call's object.
func (b *backend) storeObject(ctx context.Context, body io.Reader, options client.PutOptions) (info client.Info, err error) {
	current := getCall(ctx)
	if body, err = b.guard.CheckStore(ctx, &current.guarded, body, &options); err != nil {
		return client.Info{}, err
	}
	if options.ExpectedSize <= protocol.MaxDocumentSize { // A larger body needs no temporary file.
		spooled := &spooledReader{source: body, capacity: b.spoolBytes}
		defer func() { b.spoolBytes.Release(spooled.size) }()
		body = spooled
	}
	return b.commitObject(ctx, options, func(options client.PutOptions) (client.Info, error) {
		return b.client.Put(ctx, current.getName(), body, options)
	})
}

// commitObject adds the call's conditions and token to options, and passes them to putObject.
func (b *backend) commitObject(ctx context.Context, options client.PutOptions, putObject func(client.PutOptions) (client.Info, error)) (info client.Info, err error) {
	current := getCall(ctx)
	name := current.getName()
	if options.Precondition, err = b.resolveConditions(ctx, name, options.Metadata); err != nil {
		return client.Info{}, err
	}
	options.Token, options.KeepsEvidence = current.getToken(), true
	info, err = putObject(options)
	current.mayBeApplied = err == nil || errors.Is(err, client.ErrOutcomeUnknown)
	if err == nil {
		b.guard.RecordStore(&current.guarded, &info)
	} else if errors.Is(err, client.ErrPreconditionFailed) {
		err = b.explainConflict(ctx, name, err)
	}
	return info, err
}

// spooledReader acquires capacity for the bytes that have arrived, so that a slow upload reserves nothing.
type spooledReader struct {
	source   io.Reader
	capacity *semaphore.Weighted
	size     int64
}

func (r *spooledReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	spooledCount := min(int64(count), protocol.MaxDocumentSize-r.size) // Further bytes leave as chunks.
	if !r.capacity.TryAcquire(spooledCount) {
		return 0, gofakes3.ErrorMessagef(gofakes3.ErrSlowDown, "the stores in progress have %d bytes; retry later", int64(maxSpooledSize))
	}
	r.size += spooledCount
	return count, err
}

// DeleteObject succeeds for an absent object, as S3 does.
func (b *backend) DeleteObject(ctx context.Context, bucket, key string) (gofakes3.ObjectDeleteResult, error) {
	current := getCall(ctx)
	precondition, err := b.guard.CheckDelete(ctx, &current.guarded)
	if err != nil {
		return gofakes3.ObjectDeleteResult{}, current.convertError(err)
	}
	err = b.client.Delete(ctx, joinName(bucket, key), client.DeleteOptions{Token: current.getToken(), IgnoreAbsence: true, Precondition: precondition})
	if errors.Is(err, client.ErrPreconditionFailed) {
		return gofakes3.ObjectDeleteResult{}, current.convertError(b.guard.RefuseWrite(&current.guarded))
	}
	failure := current.convertError(err)
	current.mayBeApplied = current.mayBeApplied || !errors.Is(err, client.ErrRefused)
	return gofakes3.ObjectDeleteResult{}, failure
}

// DeleteMulti implements DeleteObjects.
func (b *backend) DeleteMulti(ctx context.Context, bucket string, keys ...string) (gofakes3.MultiDeleteResult, error) {
	current, failures := getCall(ctx), make([]error, len(keys))
	var deletions sync.WaitGroup
	slots := make(chan struct{}, deleteConcurrency)
	for index, key := range keys {
		options := client.DeleteOptions{IgnoreAbsence: true}
		if current.attempts != nil {
			options.Token = b.attempts.getMemberToken(current.attempts, key)
		}
		slots <- struct{}{}
		deletions.Go(func() {
			releaseSlot := sync.OnceFunc(func() { <-slots })
			defer releaseSlot()
			defer time.AfterFunc(deleteSlotTimeout, releaseSlot).Stop()
			failures[index] = b.client.Delete(ctx, joinName(bucket, key), options)
		})
	}
	deletions.Wait()
	var result gofakes3.MultiDeleteResult
	for index, key := range keys {
		if failures[index] == nil {
			result.Deleted = append(result.Deleted, gofakes3.ObjectID{Key: key})
			continue
		}
		failure := gofakes3.ErrorResultFromError(current.considerEarlierAttempts(convertToS3Error(failures[index])))
		failure.Key = key
		result.Error = append(result.Error, failure)
	}
	current.mayBeApplied = true
	return result, nil
}
