package compat

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// After failedListingIdleTimeout a failure may be evicted from a full table.
	failedListingIdleTimeout = 10 * time.Minute
	maxFailedListingCount    = 4096
	maxLaterLookupCount      = 1 << 16
	// maxFailedCallCount limits the calls that one failure counts, and so the refusals of a name that it can cause.
	maxFailedCallCount = 16
	// refusalRetryWindow covers the automatic retry of a call whose refusal has not reached the caller.
	refusalRetryWindow = 30 * time.Second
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

type failedLookup struct {
	calls  []failedCall // Oldest first.
	usedAt time.Time
}

type failedCall struct {
	idHash   uint64    // Of its invocation ID.
	failedAt time.Time // Of its latest attempt.
}

// successTimes has the latest successful lookups of one scope.
type successTimes struct {
	ended time.Time
	// singlePage omits listings with several pages: rclone looks the keys of a page up before it requests the next.
	singlePage time.Time
}

// isAfter reports whether a success has followed a failure of that depth.
func (s successTimes) isAfter(depth scopeDepth, failedAt time.Time) bool {
	return s.singlePage.After(failedAt) || depth != exactName && s.ended.After(failedAt)
}

// refusedWrite has the refusals of one name. A failed call misleads rclone into at most one upload of each name, because
// its next attempt repeats the lookup. So each refusal accounts for one failed call, and a write beyond those, such as
// the write-back of a mount, rests on none.
type refusedWrite struct {
	accountedUntil time.Time // The failedAt of the latest call that is accounted for.
	refusedAt      time.Time
}

// failedListingTable has the prefixes that a caller has failed to list. rclone takes such a prefix for empty, and would
// overwrite every document in it, even with --ignore-existing. It, s3fs and restic likewise take a failed HeadObject for an
// absent file. The overwrite may follow after any time, so only a successful lookup or a refusedWrite ends a failure. The zero value is ready for use.
type failedListingTable struct {
	mutex       sync.Mutex
	failures    map[lookup]failedLookup
	succeededAt recentMap[lookup, successTimes] // Only while there are failures.
	refusals    recentMap[lookup, refusedWrite] // Likewise.
}

// recordLookup follows each call. Only a listing knows whether it is complete, so RecordListing records its own success.
func (t *failedListingTable) recordLookup(request *Request, status int) {
	isAnswered := isAnswerStatus(status)
	switch object := (lookup{request.caller, request.Name, exactName}); {
	case request.caller.isBotocore(): // It reports every failure to its user.
	case request.caller.isS3fs() && strings.HasSuffix(request.Name, s3fsFolderSuffix): // Each directory without a marker would fill the table.
	case request.Operation == ListObjects && !isAnswered:
		t.recordFailure(lookup{request.caller, request.ListedPrefix, allNames}, request.invocationID)
	case request.Operation == HeadObject && !isAnswered && !request.caller.isAWSSDK():
		t.recordFailure(object, request.invocationID)
	case request.Operation == HeadObject && isAnswered && t.hasFailure(object.caller, object.prefix, false): // Others would only displace listings.
		t.recordSuccess(object)
	}
}

func (t *failedListingTable) recordFailure(failure lookup, invocationID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expireFailures(len(t.failures) >= maxFailedListingCount)
	if t.failures == nil {
		t.failures = map[lookup]failedLookup{}
	} else if len(t.failures) >= maxFailedListingCount {
		failure = lookup{}
	}
	latest := failedCall{maphash.String(setSeed, invocationID), time.Now()}
	calls := slices.DeleteFunc(t.failures[failure].calls, func(failed failedCall) bool { return invocationID != "" && failed.idHash == latest.idHash })
	t.failures[failure] = failedLookup{append(calls[max(len(calls)+1-maxFailedCallCount, 0):], latest), time.Now()}
}

// recordRefusal accounts for the oldest failed call that may have caused a write of object.
func (t *failedListingTable) recordRefusal(object lookup) {
	if !object.caller.isRclone() { // s3fs and restic repeat a write without its lookup.
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refusal, _ := t.refusals.findValue(object)
	succeededAt := t.findLatestSuccess(object.caller, object.prefix)
	var failureTimes []time.Time
	for failure, times := range t.failures {
		for _, failed := range times.calls {
			if failure.coversName(object.caller, object.prefix) && !succeededAt.isAfter(failure.depth, failed.failedAt) && failed.failedAt.After(refusal.accountedUntil) {
				failureTimes = append(failureTimes, failed.failedAt)
			}
		}
	}
	if len(failureTimes) > 0 {
		t.refusals.setValue(object, refusedWrite{slices.MinFunc(failureTimes, time.Time.Compare), time.Now()}, maxLaterLookupCount)
	}
}

// recordSuccess lets the caller overwrite the names that success covers, until it fails again.
func (t *failedListingTable) recordSuccess(success lookup) { t.recordLastPage(success, true) }

// recordEntry takes a name that caller has listed.
func (t *failedListingTable) recordEntry(caller callerID, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.failures, lookup{caller, name, exactName})
}

func (t *failedListingTable) recordLastPage(success lookup, isFirstPage bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.failures, success); len(t.failures) == 0 {
		return
	}
	times, _ := t.succeededAt.findValue(success)
	times.ended = time.Now()
	if isFirstPage {
		times.singlePage = times.ended
	}
	t.succeededAt.setValue(success, times, maxLaterLookupCount)
}

// hasFailedLookup reports whether the latest lookup of name by caller, which is about to write it, has failed. That restarts the idle timeout.
func (t *failedListingTable) hasFailedLookup(caller callerID, name string) bool {
	return t.hasFailure(caller, name, true)
}

func (t *failedListingTable) hasFailure(caller callerID, name string, restartsTimeout bool) (isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expireFailures(false); len(t.failures) == 0 {
		return false
	}
	succeededAt := t.findLatestSuccess(caller, name)
	refusal, _ := t.refusals.findValue(lookup{caller, name, exactName})
	for failure, times := range t.failures {
		failedAt := times.calls[len(times.calls)-1].failedAt
		isAccountedFor := !failedAt.After(refusal.accountedUntil) && time.Since(refusal.refusedAt) > refusalRetryWindow
		if failure.coversName(caller, name) && !succeededAt.isAfter(failure.depth, failedAt) && !isAccountedFor {
			if isFound = true; restartsTimeout {
				t.failures[failure] = failedLookup{times.calls, time.Now()}
			}
		}
	}
	return isFound
}

func (t *failedListingTable) findLatestSuccess(caller callerID, name string) (latest successTimes) {
	for size := range len(name) + 1 {
		for _, depth := range []scopeDepth{allNames, directoryNames, exactName} {
			success := lookup{caller, name[:size], depth}
			if times, exists := t.succeededAt.findValue(success); exists && success.coversName(caller, name) {
				latest = successTimes{getLaterTime(latest.ended, times.ended), getLaterTime(latest.singlePage, times.singlePage)}
			}
		}
	}
	return latest
}

func getLaterTime(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// expireFailures removes the idle failure that covers every caller, or every idle one if isFull.
func (t *failedListingTable) expireFailures(isFull bool) {
	maps.DeleteFunc(t.failures, func(failure lookup, times failedLookup) bool {
		return (isFull || failure == lookup{}) && time.Since(times.usedAt) > failedListingIdleTimeout
	})
	if len(t.failures) == 0 {
		t.succeededAt, t.refusals = recentMap[lookup, successTimes]{}, recentMap[lookup, refusedWrite]{}
	}
}
