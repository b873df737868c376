package compat

import (
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table failedListingTable
		rclone, s3fs, boto3 := callerID{userAgent: "rclone/v1"}, callerID{userAgent: "s3fs/1"}, callerID{userAgent: "Boto3/1"}
		recordCall := func(caller callerID, kind Operation, key string, status int) {
			time.Sleep(time.Second)
			table.recordLookup(&Request{caller: caller, Operation: kind, Name: "b/" + key, ListedPrefix: "b/"}, status)
			time.Sleep(time.Second)
		}
		expectFailedLookups := func(caller callerID, expected map[string]bool) {
			t.Helper()
			for name, isExpected := range expected {
				if table.hasFailedLookup(caller, name) != isExpected {
					t.Errorf("hasFailedLookup(%s, %s) is %t, expected %t", caller.userAgent, name, !isExpected, isExpected)
				}
			}
		}
		for _, caller := range []callerID{rclone, boto3} {
			recordCall(caller, ListObjects, "", http.StatusServiceUnavailable)
		}
		table.recordSuccess(lookup{rclone, "b/flat/", directoryNames})
		table.recordSuccess(lookup{rclone, "b/deep/", allNames})
		recordCall(rclone, HeadObject, "one", http.StatusOK)
		expectFailedLookups(rclone, map[string]bool{"b/key": true, "c/key": false, "b/flat/key": false, "b/flat/d/key": true, "b/deep/d/key": false, "b/one": false, "b/one2": true})
		expectFailedLookups(boto3, map[string]bool{"b/key": false})
		recordCall(rclone, ListObjects, "", http.StatusServiceUnavailable)
		expectFailedLookups(rclone, map[string]bool{"b/flat/key": true, "b/one": true})

		table.recordSuccess(lookup{rclone, "b/deep/", allNames})
		recordCall(rclone, HeadObject, "deep/key", http.StatusServiceUnavailable)
		expectFailedLookups(rclone, map[string]bool{"b/deep/key": true, "b/deep/other": false})

		recordCall(s3fs, HeadObject, "log", http.StatusServiceUnavailable)
		recordCall(s3fs, HeadObject, "log"+s3fsFolderSuffix, http.StatusConflict)
		expectFailedLookups(s3fs, map[string]bool{"b/log": true, "b/log2": false, "b/log" + s3fsFolderSuffix: false})
		recordCall(s3fs, HeadObject, "log", http.StatusOK)
		expectFailedLookups(s3fs, map[string]bool{"b/log": false})
		recordCall(s3fs, HeadObject, "log", http.StatusServiceUnavailable)
		recordCall(s3fs, HeadObject, "log", http.StatusNotFound)
		expectFailedLookups(s3fs, map[string]bool{"b/log": false})
		time.Sleep(failedListingIdleTimeout + time.Second)
		expectFailedLookups(rclone, map[string]bool{"b/key": true})
	})
}

// A caller may upload other files, or be suspended, for any time between its lookup and the overwrite.
func TestFailedLookupOutlastsIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table failedListingTable
		rclone, restic, sdk := callerID{userAgent: "rclone/v1"}, callerID{userAgent: "MinIO (linux; amd64) minio-go/v7"}, callerID{userAgent: "aws-sdk-go-v2/1"}
		table.recordLookup(&Request{caller: rclone, Operation: ListObjects, ListedPrefix: "b/"}, http.StatusServiceUnavailable)
		for _, caller := range []callerID{restic, sdk} {
			table.recordLookup(&Request{caller: caller, Operation: HeadObject, Name: "b/config"}, http.StatusServiceUnavailable)
		}
		time.Sleep(48 * time.Hour)
		for caller, expected := range map[callerID]bool{rclone: true, restic: true, sdk: false} {
			if table.hasFailedLookup(caller, "b/config") != expected {
				t.Errorf("hasFailedLookup(%s) is %t after 48 hours, expected %t", caller.userAgent, !expected, expected)
			}
			if table.recordSuccess(lookup{caller, "b/config", exactName}); table.hasFailedLookup(caller, "b/config") {
				t.Errorf("hasFailedLookup(%s) is true after a successful lookup", caller.userAgent)
			}
		}
	})
}

func TestFullTableGuardsEveryCallerUntilItIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table failedListingTable
		rclone, other := callerID{userAgent: "rclone/v1"}, callerID{userAgent: "other"}
		for index := range maxFailedListingCount + 1 {
			table.recordFailure(lookup{rclone, "b/" + strconv.Itoa(index), exactName}, "")
		}
		if !table.hasFailedLookup(other, "c/key") {
			t.Error("a failure beyond maxFailedListingCount guards nothing")
		}
		time.Sleep(failedListingIdleTimeout)
		table.recordLookup(&Request{caller: rclone, Operation: HeadObject, Name: "b/read"}, http.StatusOK)
		time.Sleep(time.Second)
		table.recordFailure(lookup{rclone, "b/last", exactName}, "")
		if table.hasFailedLookup(other, "c/key") || !table.hasFailedLookup(rclone, "b/last") {
			t.Error("idle failures have freed no slot for a new one")
		}
	})
}

func TestLaterLookupsDisplaceNoSuccessfulListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table failedListingTable
		rclone := callerID{userAgent: "rclone/v1"}
		table.recordFailure(lookup{rclone, "b/", allNames}, "")
		time.Sleep(time.Second)
		table.recordSuccess(lookup{rclone, "b/", directoryNames})
		for index := range 2 * maxLaterLookupCount {
			table.recordLookup(&Request{caller: rclone, Operation: HeadObject, Name: "b/" + strconv.Itoa(index)}, http.StatusOK)
		}
		if table.hasFailedLookup(rclone, "b/key") {
			t.Error("a name in the listed directory is guarded again")
		}
	})
}

func TestEachFailedCallCausesOneRefusalOfAName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table failedListingTable
		rclone, restic := callerID{userAgent: "rclone/v1"}, callerID{userAgent: "MinIO"}
		failListings := func(caller callerID, invocationIDs ...string) {
			for _, id := range invocationIDs {
				time.Sleep(time.Second)
				table.recordFailure(lookup{caller, "b/", allNames}, id)
			}
		}
		const attemptCount = 20
		expectRefusals := func(caller callerID, name string, interval time.Duration, expectedCount int) {
			t.Helper()
			count := 0
			for ; count < attemptCount && table.hasFailedLookup(caller, name); count++ {
				table.recordRefusal(lookup{caller, name, exactName})
				time.Sleep(interval)
			}
			if count != expectedCount {
				t.Errorf("%s got %d refusals of %s, expected %d", caller.userAgent, count, name, expectedCount)
			}
		}
		failListings(rclone, "first", "second", "first", "second")
		expectRefusals(rclone, "b/saved", time.Minute, 2)
		expectRefusals(rclone, "b/retried", time.Second, attemptCount)
		failListings(rclone, "second")
		expectRefusals(rclone, "b/saved", time.Minute, 1)
		expectRefusals(rclone, "b/other", time.Minute, 2)
		failListings(rclone, make([]string, 2*maxFailedCallCount)...)
		expectRefusals(rclone, "b/saved", time.Minute, maxFailedCallCount)
		failListings(restic, "")
		expectRefusals(restic, "b/config", time.Minute, attemptCount)
	})
}
