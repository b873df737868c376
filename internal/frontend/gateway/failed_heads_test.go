package gateway

import (
	"context"
	"net/http"
	"testing"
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
