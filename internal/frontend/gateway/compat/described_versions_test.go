package compat

import (
	"testing"
	"time"

	"custody/client"
)

func TestOvertakenLookupAdmitsNeitherVersion(t *testing.T) {
	var table descriptionTable
	rclone := callerID{userAgent: "rclone/v1"}
	startCall := func() *Request {
		time.Sleep(time.Millisecond)
		return &Request{caller: rclone, Operation: HeadObject, startedAt: time.Now()}
	}
	newInfo := func(version client.Version, etag string) *client.Info {
		return &client.Info{Name: "bucket/key", Version: version, Attributes: client.Attributes{CustomETag: etag}}
	}
	overtaken := startCall()
	for index, step := range []struct {
		request      *Request // If nil, a call that starts now.
		info         *client.Info
		admittedETag string
	}{
		{nil, newInfo(3, "b"), "b"},
		{overtaken, newInfo(2, "b"), "b"},
		{overtaken, newInfo(1, "a"), ""},
		{overtaken, newInfo(1, "a"), ""},
		{overtaken, newInfo(3, "b"), "b"},
		{nil, newInfo(1, "a"), "a"}, // A recovery has undone the later versions.
	} {
		if step.request == nil {
			step.request = startCall()
		}
		table.recordLookup(step.request, step.info)
		for _, etag := range []string{"a", "b"} {
			if actual, expected := table.matchesDescription(rclone, newInfo(4, etag)), etag == step.admittedETag; actual != expected {
				t.Errorf("after step %d, matchesDescription of ETag %q is %t, expected %t", index, etag, actual, expected)
			}
		}
	}
}
