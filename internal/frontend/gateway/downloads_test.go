package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"custody/client"
)

// stalledWriter fails each write as a connection does at its deadline.
type stalledWriter struct{ http.ResponseWriter }

func (stalledWriter) SetWriteDeadline(time.Time) error { return nil }

func (stalledWriter) Write([]byte) (int, error) { return 0, os.ErrDeadlineExceeded }

func newReader(version client.Version, offset, length int64) *client.Reader {
	return &client.Reader{Info: client.Info{Version: version, Attributes: client.Attributes{Size: 10}}, Offset: offset, Length: length}
}

func TestBrokenDownloadHasNoContinuationInAnotherVersion(t *testing.T) {
	rclone, boto3 := callerID{userAgent: "rclone/v1"}, callerID{userAgent: "Boto3/1"}
	rest, whole := newReader(2, 4, 6), newReader(2, 0, 10)
	for description, testCase := range map[string]struct {
		caller    callerID
		cause     error // It ends the download after 5 of 10 bytes.
		delay     time.Duration
		reader    *client.Reader
		isRefused bool
	}{
		"rest after a failed read":        {rclone, io.ErrUnexpectedEOF, time.Hour, rest, true},
		"rest after a stall":              {rclone, os.ErrDeadlineExceeded, time.Hour, rest, true},
		"rest after a closed connection":  {rclone, context.Canceled, 0, rest, true},
		"rest long after that":            {rclone, context.Canceled, time.Hour, rest, false},
		"rest of the same version":        {rclone, io.ErrUnexpectedEOF, 0, newReader(1, 4, 6), false},
		"whole object":                    {rclone, io.ErrUnexpectedEOF, 0, whole, false},
		"range beyond the sent bytes":     {rclone, context.Canceled, 0, newReader(2, 8, 2), false},
		"range with another end":          {rclone, context.Canceled, 0, newReader(2, 4, 2), false},
		"boto3 after a failed read":       {boto3, io.ErrUnexpectedEOF, 0, whole, true},
		"boto3 long after that":           {boto3, io.ErrUnexpectedEOF, 3 * time.Minute, whole, false},
		"boto3 after a stall":             {boto3, os.ErrDeadlineExceeded, 3 * time.Minute, whole, true},
		"boto3 after a closed connection": {boto3, context.Canceled, 0, whole, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			response := &responseWriter{ResponseWriter: stalledWriter{httptest.NewRecorder()}}
			broken := &download{caller: testCase.caller, reader: newReader(1, 0, 10), response: response}
			broken.source = io.MultiReader(strings.NewReader("hello"), iotest.ErrReader(testCase.cause))
			_, _ = broken.Read(make([]byte, 5))
			if os.IsTimeout(testCase.cause) {
				_, _ = response.sendBytes([]byte("hello"))
			} else {
				_, _ = broken.Read(make([]byte, 5))
			}
			var table downloadTable
			if timeout := broken.getBreakTimeout(); timeout > 0 {
				table.recordBreak(broken.caller, broken.reader, broken.sentSize, timeout)
			}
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
