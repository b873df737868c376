package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	xxml "github.com/minio/xxml"
	"github.com/rclone/gofakes3"
	"golang.org/x/sync/singleflight"

	"custody/client"
	"custody/internal/frontend/gateway/payload"
)

const (
	bucketCacheTimeout   = 30 * time.Second
	maxCachedBucketCount = 4096
)

// bucketCache saves each write the round trip that confirms its bucket. A stale entry
// lets a write recreate a bucket that another process has deleted, and loses nothing.
type bucketCache struct {
	client  *client.Client
	lookups singleflight.Group

	mutex       sync.Mutex
	confirmedAt map[string]time.Time
}

func newBucketCache(archive *client.Client) *bucketCache {
	return &bucketCache{client: archive, confirmedAt: map[string]time.Time{}}
}

// requireBucket returns NoSuchBucket unless the bucket exists or recently existed.
func (c *bucketCache) requireBucket(ctx context.Context, bucket string) error {
	c.mutex.Lock()
	confirmedAt := c.confirmedAt[bucket]
	c.mutex.Unlock()
	if time.Since(confirmedAt) < bucketCacheTimeout {
		return nil
	}
	_, err, isShared := c.lookups.Do(bucket, func() (any, error) { return nil, c.confirmBucket(context.WithoutCancel(ctx), bucket) })
	if isShared && gofakes3.HasErrorCode(err, gofakes3.ErrNoSuchBucket) {
		return c.confirmBucket(ctx, bucket) // The shared lookup may have begun before the bucket was created.
	}
	return err
}

// confirmBucket asks the archive, and returns NoSuchBucket if the bucket does not exist.
func (c *bucketCache) confirmBucket(ctx context.Context, bucket string) error {
	_, err := c.client.HeadBucket(ctx, bucket)
	if err != nil {
		c.forgetBucket(bucket)
		return convertBucketError(err, bucket)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.confirmedAt) >= maxCachedBucketCount {
		clear(c.confirmedAt)
	}
	c.confirmedAt[bucket] = time.Now()
	return nil
}

func (c *bucketCache) forgetBucket(bucket string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.confirmedAt, bucket)
}

func convertBucketError(err error, bucket string) error {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return gofakes3.BucketNotFound(bucket)
	case errors.Is(err, client.ErrInvalid):
		return gofakes3.ErrorMessage(gofakes3.ErrInvalidBucketName, err.Error())
	}
	return err
}

// BucketExists precedes every call on a bucket or its objects. It reports absence as NoSuchBucket.
func (b *backend) BucketExists(ctx context.Context, bucket string) (bool, error) {
	current := getCall(ctx)
	var err error
	switch current.operation {
	case getObject, headObject, deleteBucket:
		// These calls check the bucket only if they find nothing.
	case listObjects:
		// So does ListBucket, but gofakes3 answers a request for no keys without calling it.
		if maxKeyCount, parseErr := strconv.Atoi(current.query.Get("max-keys")); parseErr == nil && maxKeyCount == 0 {
			err = b.buckets.confirmBucket(ctx, bucket)
		}
	case headBucket, getBucketLocation:
		err = b.buckets.confirmBucket(ctx, bucket)
	case deleteObject, deleteObjects:
		if !current.mayBeApplied { // The bucket may have been deleted after its last object.
			err = b.buckets.requireBucket(ctx, bucket)
		}
	default:
		err = b.buckets.requireBucket(ctx, bucket)
	}
	return err == nil, current.convertError(err)
}

// bucketNamePattern matches labels that are separated by dots.
var bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// checkBucketName applies the rules of S3. gofakes3 also requires three characters in each label.
func checkBucketName(bucket string) error {
	if len(bucket) < 3 || len(bucket) > client.MaxBucketSize || !bucketNamePattern.MatchString(bucket) || net.ParseIP(bucket) != nil {
		return gofakes3.ErrorMessagef(gofakes3.ErrInvalidBucketName,
			"the bucket name is %q, expected a lowercase DNS name of 3 to %d characters", bucket, client.MaxBucketSize)
	}
	return nil
}

// uploadHeaderPrefixes start the headers that mark a PUT without a body as the upload of an empty object.
var uploadHeaderPrefixes = []string{userMetadataPrefix, payload.ChecksumPrefix, "X-Amz-Sdk-Checksum-Algorithm", "X-Amz-Trailer"}

// serveBucketCreation refuses an upload whose path lacks the bucket or the key, which gofakes3 would acknowledge.
func (b *backend) serveBucketCreation(response *responseWriter, request *http.Request, body []byte) error {
	current := response.call
	var configuration struct {
		XMLName xxml.Name `xml:"CreateBucketConfiguration"`
	}
	if len(body) == 0 && current.hasUploadHeader || len(body) > 0 && decodeDocument(body, bucketSchema, &configuration) != nil {
		return gofakes3.ErrorMessage(gofakes3.ErrMalformedXML,
			"the path names only a bucket, but the request is no CreateBucket with at most a LocationConstraint: upload to /BUCKET/KEY, with path-style addressing")
	}
	err := checkBucketName(current.bucket)
	if err == nil {
		err = b.CreateBucket(request.Context(), current.bucket)
	} else if b.buckets.confirmBucket(request.Context(), current.bucket) == nil { // Other clients accept more names than S3.
		err = nil
	}
	if err != nil {
		return err
	}
	response.Header().Set("Location", "/"+current.bucket)
	return nil
}

// CreateBucket succeeds for an existing bucket, as it does in the region us-east-1.
func (b *backend) CreateBucket(ctx context.Context, bucket string) error {
	err := b.client.CreateBucket(ctx, bucket)
	if errors.Is(err, client.ErrBucketExists) {
		return nil
	}
	return getCall(ctx).convertError(err)
}

func (b *backend) DeleteBucket(ctx context.Context, bucket string) error {
	defer b.buckets.forgetBucket(bucket)
	return getCall(ctx).convertError(convertBucketError(b.client.DeleteBucket(ctx, bucket), bucket))
}

func (b *backend) ListBuckets(ctx context.Context) ([]gofakes3.BucketInfo, error) {
	buckets, err := b.client.ListBuckets(ctx)
	if err != nil {
		return nil, getCall(ctx).convertError(err)
	}
	descriptions := make([]gofakes3.BucketInfo, len(buckets))
	for index, bucket := range buckets {
		if bucket.CreatedAt.IsZero() {
			bucket.CreatedAt = time.Unix(0, 0) // The aws CLI requires a creation date.
		}
		descriptions[index] = gofakes3.BucketInfo{Name: bucket.Name, CreationDate: gofakes3.NewContentTime(bucket.CreatedAt)}
	}
	return descriptions, nil
}
