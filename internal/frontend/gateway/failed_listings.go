package gateway

import (
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	failedListingIdleTimeout = 10 * time.Minute
	maxFailedListingCount    = 4096
)

// callerID tells S3 clients apart as far as their requests allow, since all share one access key. The zero value stands for all.
type callerID struct{ address, userAgent string }

func getCallerID(request *http.Request) callerID {
	const maxUserAgentSize = 256
	address, _, _ := net.SplitHostPort(request.RemoteAddr)
	userAgent := request.UserAgent()
	return callerID{address: address, userAgent: strings.Clone(userAgent[:min(len(userAgent), maxUserAgentSize)])}
}

type failedListing struct {
	caller callerID
	prefix string // Of names, so it includes the bucket.
}

// failedListingTable has the prefixes that a caller has failed to list. rclone takes such a prefix for empty, and would
// overwrite every document in it, even with --ignore-existing. The zero value is ready for use.
type failedListingTable struct {
	mutex  sync.Mutex
	usedAt map[failedListing]time.Time
}

func (t *failedListingTable) recordFailure(caller callerID, prefix string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired()
	failure := failedListing{caller, prefix}
	if t.usedAt == nil {
		t.usedAt = map[failedListing]time.Time{}
	} else if len(t.usedAt) >= maxFailedListingCount {
		failure = failedListing{} // It covers every caller and name.
	}
	t.usedAt[failure] = time.Now()
}

// recordSuccess follows the last page of a listing.
func (t *failedListingTable) recordSuccess(caller callerID, prefix string, isRecursive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.usedAt, func(failure failedListing, _ time.Time) bool {
		return failure.caller == caller && (failure.prefix == prefix || isRecursive && strings.HasPrefix(failure.prefix, prefix))
	})
}

// isBlind reports whether caller, which is about to write name, has failed to list a prefix of it. That restarts the idle timeout.
func (t *failedListingTable) isBlind(caller callerID, name string) (isBlind bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired()
	_, isBlind = t.usedAt[failedListing{}]
	for failure := range t.usedAt {
		if failure.caller == caller && strings.HasPrefix(name, failure.prefix) {
			t.usedAt[failure], isBlind = time.Now(), true
		}
	}
	return isBlind
}

func (t *failedListingTable) removeExpired() {
	maps.DeleteFunc(t.usedAt, func(_ failedListing, usedAt time.Time) bool { return time.Since(usedAt) > failedListingIdleTimeout })
}
