package compat

import (
	"testing"
	"testing/synctest"
	"time"

	"custody/client"
)

func newReader(version client.Version, offset, length int64) *client.Reader {
	return &client.Reader{Info: client.Info{Version: version, Attributes: client.Attributes{Size: 10}}, Offset: offset, Length: length}
}

func TestBrokenDownloadHasNoContinuationInAnotherVersion(t *testing.T) {
	rclone, boto3 := callerID{userAgent: "rclone/v1"}, callerID{userAgent: "Boto3/1"}
	rest, whole := newReader(2, 4, 6), newReader(2, 0, 10)
	failed, stalled, closed := DownloadEnd{SentSize: 5, HasFailed: true}, DownloadEnd{SentSize: 5, HasStalled: true}, DownloadEnd{SentSize: 5}
	for description, testCase := range map[string]struct {
		caller    callerID
		end       DownloadEnd
		delay     time.Duration
		reader    *client.Reader
		isRefused bool
	}{
		"rest after a failed read":        {rclone, failed, time.Hour, rest, true},
		"rest after a stall":              {rclone, stalled, time.Hour, rest, true},
		"rest after a closed connection":  {rclone, closed, 0, rest, true},
		"rest long after that":            {rclone, closed, time.Hour, rest, false},
		"rest of the same version":        {rclone, failed, 0, newReader(1, 4, 6), false},
		"whole object":                    {rclone, failed, 0, whole, false},
		"range beyond the sent bytes":     {rclone, closed, 0, newReader(2, 8, 2), false},
		"range with another end":          {rclone, closed, 0, newReader(2, 4, 2), false},
		"boto3 after a failed read":       {boto3, failed, 0, whole, true},
		"boto3 long after that":           {boto3, failed, 3 * time.Minute, whole, false},
		"boto3 after a stall":             {boto3, stalled, 3 * time.Minute, whole, true},
		"boto3 after a closed connection": {boto3, closed, 0, whole, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var guard Guard
			guard.RecordDownloadEnd(&Request{caller: testCase.caller}, newReader(1, 0, 10), testCase.end)
			table := &guard.brokenDownloads
			time.Sleep(testCase.delay)
			if table.refuseContinuation(callerID{address: "127.0.0.2"}, testCase.reader) {
				t.Errorf("%s: another caller is refused", description)
			}
			if actual := table.refuseContinuation(testCase.caller, testCase.reader); actual != testCase.isRefused {
				t.Errorf("%s: refuseContinuation is %t, expected %t", description, actual, testCase.isRefused)
			}
			time.Sleep(brokenDownloadTimeout + time.Second)
			if testCase.isRefused && table.refuseContinuation(testCase.caller, testCase.reader) {
				t.Errorf("%s: the read is still refused %s after its first refusal", description, brokenDownloadTimeout)
			}
		})
	}
}
