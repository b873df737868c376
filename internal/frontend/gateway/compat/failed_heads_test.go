package compat

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestCancelledCallLeavesTheRefusalForItsRetry(t *testing.T) {
	var table failedHeadTable
	request := &Request{caller: callerID{userAgent: "rclone/v1"}, Operation: HeadObject, Name: "bucket/key"}
	table.recordLookup(request, http.StatusServiceUnavailable)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for index, ctx := range []context.Context{cancelled, t.Context()} {
		if table.takeRefusal(ctx, request, request.Name) == nil {
			t.Errorf("attempt %d is admitted, expected a refusal", index)
		}
	}
}

func TestRefusalAfterAFailedHeadLastsUntilALookupOrTheRetryWindow(t *testing.T) {
	rclone := callerID{userAgent: "rclone/v1"}
	for _, refused := range []*Request{
		{caller: rclone, Operation: GetObject, Name: "bucket/final/key"},
		{caller: rclone, Operation: DeleteObject, Name: "bucket/final/key"},
		{caller: rclone, Operation: DeleteObject, Name: "bucket/inbox/key"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var table failedHeadTable
			sendHead := func(name, invocationID string, status int) {
				table.recordLookup(&Request{caller: rclone, Operation: HeadObject, Name: name, invocationID: invocationID}, status)
			}
			expectRefusal := func(request *Request, expected bool) {
				t.Helper()
				if err := table.takeRefusal(t.Context(), request, request.Name); (err != nil) != expected {
					t.Errorf("%v of %s returns %v, expected a refusal: %t", request.Operation, request.Name, err, expected)
				}
			}
			for _, endRefusal := range []func(){
				func() { sendHead(refused.Name, "later", http.StatusOK) },
				func() { table.removeFailure(rclone, refused.Name) },
				func() { table.removeFailure(rclone, "bucket/final/key") },
				func() { time.Sleep(time.Second) },
			} {
				sendHead("bucket/final/key", "failed", http.StatusServiceUnavailable)
				sendHead(refused.Name, "later", http.StatusOK)
				expectRefusal(&Request{caller: rclone, Operation: GetObject, Name: "bucket/inbox/key"}, false)
				expectRefusal(&Request{caller: rclone, Operation: DeleteObject, Name: "bucket/final/other"}, false)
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
		table.recordLookup(&Request{caller: rclone, Operation: HeadObject, Name: "bucket/" + key}, http.StatusServiceUnavailable)
	}
	table.recordLookup(&Request{caller: rclone, Operation: HeadObject, Name: "bucket/a/key"}, http.StatusOK)
	if table.takeRefusal(t.Context(), &Request{caller: rclone, Operation: DeleteObject}, "bucket/c/key") == nil {
		t.Error("the delete is admitted, expected a refusal")
	}
}
