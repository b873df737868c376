package gateway

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"custody/client"
)

func TestDownloadThatTheHolderEndsEarlyHasNoContinuation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newReader := func(version client.Version, size, offset int64) *client.Reader {
			return &client.Reader{Info: client.Info{Version: version, Attributes: client.Attributes{Size: size}}, Offset: offset}
		}
		storage, caller := &backend{}, callerID{address: "127.0.0.1"}
		source := io.MultiReader(strings.NewReader("hello"), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := io.ReadAll(&download{backend: storage, caller: caller, reader: newReader(1, 10, 0), source: source}); err == nil {
			t.Fatal("the download succeeded, expected the error of its source")
		}
		for description, testCase := range map[string]struct {
			caller   callerID
			reader   *client.Reader
			expected bool
		}{
			"rest of another version":       {caller, newReader(2, 10, 5), true},
			"shorter version":               {caller, newReader(2, 4, 0), true},
			"whole version":                 {caller, newReader(2, 10, 0), true},
			"rest of the same version":      {caller, newReader(1, 10, 5), false},
			"range of an unrelated program": {callerID{address: "127.0.0.2"}, newReader(2, 10, 5), false},
		} {
			if actual := storage.downloads.isContinuation(testCase.caller, testCase.reader); actual != testCase.expected {
				t.Errorf("%s: isContinuation is %t, expected %t", description, actual, testCase.expected)
			}
		}
		time.Sleep(brokenDownloadTimeout + time.Second)
		if storage.downloads.isContinuation(caller, newReader(2, 10, 5)) {
			t.Errorf("a range is still refused after %s", brokenDownloadTimeout)
		}
	})
}
