package gateway

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestCancelledCallLeavesTheRefusalForItsRetry(t *testing.T) {
	var table failedHeadTable
	current := &call{caller: callerID{userAgent: "rclone/v1"}, operation: headObject, bucket: "bucket", key: "key"}
	table.recordLookup(current, http.StatusServiceUnavailable)
	active := context.WithValue(t.Context(), callKey{}, current)
	cancelled, cancel := context.WithCancel(active)
	cancel()
	for index, ctx := range []context.Context{cancelled, active} {
		if table.takeRefusal(ctx, current.getName()) == nil {
			t.Errorf("attempt %d is admitted, expected a refusal", index)
		}
	}
}

func TestRefusalAfterAFailedHeadLastsUntilALookupOrTheRetryWindow(t *testing.T) {
	rclone := callerID{userAgent: "rclone/v1"}
	for _, refused := range []*call{
		{caller: rclone, operation: getObject, bucket: "bucket", key: "final/key"},
		{caller: rclone, operation: deleteObject, bucket: "bucket", key: "final/key"},
		{caller: rclone, operation: deleteObject, bucket: "bucket", key: "inbox/key"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var table failedHeadTable
			sendHead := func(key, invocationID string, status int) {
				table.recordLookup(&call{caller: rclone, operation: headObject, bucket: "bucket", key: key, invocationID: invocationID}, status)
			}
			expectRefusal := func(current *call, expected bool) {
				t.Helper()
				if err := table.takeRefusal(context.WithValue(t.Context(), callKey{}, current), current.getName()); (err != nil) != expected {
					t.Errorf("%v of %s returns %v, expected a refusal: %t", current.operation, current.key, err, expected)
				}
			}
			for _, endRefusal := range []func(){
				func() { sendHead(refused.key, "later", http.StatusOK) },
				func() { table.removeFailure(rclone, refused.getName()) },
				func() { table.removeFailure(rclone, "bucket/final/key") },
				func() { time.Sleep(time.Second) },
			} {
				sendHead("final/key", "failed", http.StatusServiceUnavailable)
				sendHead(refused.key, "later", http.StatusOK)
				expectRefusal(&call{caller: rclone, operation: getObject, bucket: "bucket", key: "inbox/key"}, false)
				expectRefusal(&call{caller: rclone, operation: deleteObject, bucket: "bucket", key: "final/other"}, false)
				expectRefusal(refused, true)
				time.Sleep(refusalRetryWindow)
				expectRefusal(refused, true)
				endRefusal()
				expectRefusal(refused, false)
			}
		})
	}
}

func TestAnsweredHeadEndsNoFailureOfAnotherObjectWithItsBaseName(t *testing.T) {
	var table failedHeadTable
	rclone := callerID{userAgent: "rclone/v1"}
	for _, key := range []string{"a/key", "b/key"} {
		table.recordLookup(&call{caller: rclone, operation: headObject, bucket: "bucket", key: key}, http.StatusServiceUnavailable)
	}
	table.recordLookup(&call{caller: rclone, operation: headObject, bucket: "bucket", key: "a/key"}, http.StatusOK)
	if table.takeRefusal(context.WithValue(t.Context(), callKey{}, &call{caller: rclone, operation: deleteObject}), "bucket/c/key") == nil {
		t.Error("the delete is admitted, expected a refusal")
	}
}
