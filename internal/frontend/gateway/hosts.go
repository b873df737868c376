package gateway

import (
	"context"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rclone/gofakes3"
)

const (
	maxCachedHostCount = 4096
	// hostRefreshTimeout bounds the delay of the one request that checks an accepted host name again.
	hostRefreshTimeout = 3 * time.Second
)

// hostChecker refuses virtual-hosted-style requests, whose key would be taken for a bucket and a key.
// The gateway may not know its own names, so it suspects any other name that begins with that of a bucket.
type hostChecker struct {
	buckets  *bucketCache
	ownNames []string

	mutex      sync.Mutex
	acceptedAt map[string]time.Time
}

func newHostChecker(buckets *bucketCache, ownNames []string) *hostChecker {
	return &hostChecker{buckets: buckets, ownNames: ownNames, acceptedAt: map[string]time.Time{}}
}

// checkHost takes the value of the Host header.
func (c *hostChecker) checkHost(ctx context.Context, host string) error {
	name := strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
	if net.ParseIP(name) != nil || slices.ContainsFunc(c.ownNames, func(own string) bool { return strings.EqualFold(own, name) }) {
		return nil
	}
	acceptedAt := c.renewAcceptance(name)
	if time.Since(acceptedAt) < bucketCacheTimeout {
		return nil
	}
	if !acceptedAt.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, hostRefreshTimeout)
		defer cancel()
	}
	bucket, err := c.findBucket(ctx, name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case bucket != "":
		delete(c.acceptedAt, name)
		return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented,
			"the host %s begins with the bucket %s, and the gateway does not implement virtual-hosted-style requests: select path-style addressing "+
				"in the S3 client or, if that is the gateway's own name, pass it to 'custody gateway --hostname'", name, bucket)
	case err != nil && acceptedAt.IsZero():
		return gofakes3.ErrorMessagef(errServiceUnavailable,
			"cannot tell whether the host %s names a bucket; pass the gateway's own name to 'custody gateway --hostname': %v", name, err)
	case len(c.acceptedAt) >= maxCachedHostCount:
		clear(c.acceptedAt)
	}
	c.acceptedAt[name] = time.Now()
	return nil
}

// renewAcceptance returns the time at which name was last accepted, or zero. Only one caller gets an expired time.
func (c *hostChecker) renewAcceptance(name string) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	acceptedAt, isAccepted := c.acceptedAt[name]
	if isAccepted && time.Since(acceptedAt) >= bucketCacheTimeout {
		c.acceptedAt[name] = time.Now()
	}
	return acceptedAt
}

// findBucket returns an existing bucket whose name and a dot begin hostName, or "".
func (c *hostChecker) findBucket(ctx context.Context, hostName string) (string, error) {
	for index, character := range hostName {
		if character != '.' || checkBucketName(hostName[:index]) != nil {
			continue
		}
		if err := c.buckets.confirmBucket(ctx, hostName[:index]); err == nil {
			return hostName[:index], nil
		} else if !gofakes3.HasErrorCode(err, gofakes3.ErrNoSuchBucket) {
			return "", err
		}
	}
	return "", nil
}
