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
	"time"

	"custody/internal/frontend/gateway/compat"
)

// stalledWriter fails each write as a connection does at its deadline.
type stalledWriter struct{ http.ResponseWriter }

func (stalledWriter) SetWriteDeadline(time.Time) error { return nil }

func (stalledWriter) Write([]byte) (int, error) { return 0, os.ErrDeadlineExceeded }

func TestDownloadDescribesItsEnd(t *testing.T) {
	for cause, expected := range map[error]compat.DownloadEnd{
		io.ErrUnexpectedEOF:    {SentSize: 5, HasFailed: true},
		os.ErrDeadlineExceeded: {SentSize: 5, HasStalled: true},
		context.Canceled:       {SentSize: 5},
	} {
		response := &responseWriter{ResponseWriter: stalledWriter{httptest.NewRecorder()}}
		broken := &download{response: response, source: io.MultiReader(strings.NewReader("hello"), iotest.ErrReader(cause))}
		_, _ = broken.Read(make([]byte, 5))
		if os.IsTimeout(cause) {
			_, _ = response.sendBytes([]byte("hello"))
		} else {
			_, _ = broken.Read(make([]byte, 5))
		}
		if actual := broken.describeEnd(); actual != expected {
			t.Errorf("after %v the end is %+v, expected %+v", cause, actual, expected)
		}
	}
}
