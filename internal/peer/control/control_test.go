package control

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReportCrossesASocketPathOfAnyLength(t *testing.T) {
	for _, name := range []string{"short", strings.Repeat("long", 50)} {
		directory := filepath.Join(t.TempDir(), name)
		if err := os.Mkdir(directory, 0o700); err != nil {
			t.Fatal(err)
		}
		server := NewServer(directory, func(request Request) (Report, error) {
			if request.CheckReachability {
				return Report{}, errors.New("no other peer")
			}
			return Report{OtherPeerCount: 7}, nil
		})
		if err := server.EnsureSocket(); err != nil {
			t.Fatal(err)
		}
		if report, err := GetReport(t.Context(), directory, Request{}); err != nil || report.OtherPeerCount != 7 {
			t.Errorf("report is %+v and error is %v, expected 7 other peers", report, err)
		}
		if _, err := GetReport(t.Context(), directory, Request{CheckReachability: true}); err == nil || err.Error() != "no other peer" {
			t.Errorf("error is %v, expected that of the handler", err)
		}
		server.Close()
		if _, err := GetReport(t.Context(), directory, Request{}); !errors.Is(err, ErrNotRunning) {
			t.Errorf("error after Close is %v, expected ErrNotRunning", err)
		}
	}
}

func FuzzAnswerRequest(f *testing.F) {
	f.Add(`{"Version":1,"Request":{"CheckReachability":true}}`)
	f.Add(`{"Version":2}`)
	f.Fuzz(func(t *testing.T, input string) {
		isHandled := false
		_, err := answerRequest(strings.NewReader(input), func(Request) (Report, error) {
			isHandled = true
			return Report{}, nil
		})
		if isHandled != (err == nil) || isHandled && !strings.Contains(input, "1") {
			t.Errorf("handled is %t and error is %v", isHandled, err)
		}
	})
}
