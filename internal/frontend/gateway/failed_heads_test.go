package gateway

import (
	"context"
	"net/http"
	"testing"
)

func TestCancelledHeadCausesNoRefusal(t *testing.T) {
	var table failedHeadTable
	current := &call{caller: callerID{userAgent: "rclone/v1"}, operation: headObject, bucket: "bucket", key: "key"}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	table.recordLookup(cancelled, current, http.StatusServiceUnavailable)
	if err := table.takeRefusal(current.caller, current.getName()); err != nil {
		t.Errorf("refusal is %v, expected none", err)
	}
}
