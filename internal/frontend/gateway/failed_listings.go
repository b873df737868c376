package gateway

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// After failedListingIdleTimeout a failure may be evicted from a full table.
	failedListingIdleTimeout = 10 * time.Minute
	maxFailedListingCount    = 4096
	maxLaterLookupCount      = 1 << 16
)

// scopeDepth tells which of the names that start with a prefix a lookup covers.
type scopeDepth uint8

const (
	allNames       scopeDepth = iota
	directoryNames            // Those without a further slash.
	exactName
)

// lookup is a listing or a HeadObject by one caller. The zero value covers every caller and name.
type lookup struct {
	caller callerID
	prefix string // Of names, so it includes the bucket.
	depth  scopeDepth
}

func (l lookup) coversName(caller callerID, name string) bool {
	rest, hasPrefix := strings.CutPrefix(name, l.prefix)
	return l == lookup{} || l.caller == caller && hasPrefix &&
		(l.depth == allNames || l.depth == directoryNames && !strings.Contains(rest, "/") || rest == "")
}

type failedLookup struct{ failedAt, usedAt time.Time }

// failedListingTable has the prefixes that a caller has failed to list. rclone takes such a prefix for empty, and would
// overwrite every document in it, even with --ignore-existing. It, s3fs and restic likewise take a failed HeadObject for an
// absent file. The overwrite may follow after any time, so only a successful lookup ends a failure. The zero value is ready for use.
type failedListingTable struct {
	mutex       sync.Mutex
	failures    map[lookup]failedLookup
	succeededAt recentMap[lookup, time.Time] // Only while there are failures.
}

// recordLookup follows each call. Only a listing knows whether it is complete, so ListBucket records its own success.
func (t *failedListingTable) recordLookup(current *call, status int) {
	isAnswered := status < http.StatusBadRequest || status == http.StatusNotFound
	switch object := (lookup{current.caller, current.getName(), exactName}); {
	case current.caller.isBotocore(): // It reports every failure to its user.
	case current.operation == listObjects && !isAnswered:
		t.recordFailure(lookup{current.caller, joinName(current.bucket, current.query.Get("prefix")), allNames})
	case current.operation == headObject && !isAnswered && !current.caller.isAWSSDK():
		t.recordFailure(object)
	case current.operation == headObject && isAnswered && t.hasFailure(object.caller, object.prefix, false): // Others would only displace listings.
		t.recordSuccess(object)
	}
}

func (t *failedListingTable) recordFailure(failure lookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireFailures(len(t.failures) >= maxFailedListingCount)
	if t.failures == nil {
		t.failures = map[lookup]failedLookup{}
	} else if len(t.failures) >= maxFailedListingCount {
		failure = lookup{}
	}
	t.failures[failure] = failedLookup{time.Now(), time.Now()}
}

// recordSuccess lets the caller overwrite the names that success covers, until it fails again.
func (t *failedListingTable) recordSuccess(success lookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.failures, success); len(t.failures) == 0 {
		return
	}
	t.succeededAt.setValue(success, time.Now(), maxLaterLookupCount)
}

// isBlind reports whether the latest lookup of name by caller, which is about to write it, has failed. That restarts the idle timeout.
func (t *failedListingTable) isBlind(caller callerID, name string) bool {
	return t.hasFailure(caller, name, true)
}

func (t *failedListingTable) hasFailure(caller callerID, name string, restartsTimeout bool) (isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expireFailures(false); len(t.failures) == 0 {
		return false
	}
	succeededAt := t.findLatestSuccess(caller, name)
	for failure, times := range t.failures {
		if failure.coversName(caller, name) && !succeededAt.After(times.failedAt) {
			if isFound = true; restartsTimeout {
				t.failures[failure] = failedLookup{times.failedAt, time.Now()}
			}
		}
	}
	return isFound
}

func (t *failedListingTable) findLatestSuccess(caller callerID, name string) (latest time.Time) {
	for size := range len(name) + 1 {
		for _, depth := range []scopeDepth{allNames, directoryNames, exactName} {
			success := lookup{caller, name[:size], depth}
			if succeededAt, _ := t.succeededAt.findValue(success); success.coversName(caller, name) && succeededAt.After(latest) {
				latest = succeededAt
			}
		}
	}
	return latest
}

// expireFailures removes the idle failure that covers every caller, or every idle one if isFull.
func (t *failedListingTable) expireFailures(isFull bool) {
	maps.DeleteFunc(t.failures, func(failure lookup, times failedLookup) bool {
		return (isFull || failure == lookup{}) && time.Since(times.usedAt) > failedListingIdleTimeout
	})
	if len(t.failures) == 0 {
		t.succeededAt = recentMap[lookup, time.Time]{}
	}
}
