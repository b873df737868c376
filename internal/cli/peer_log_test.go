package cli

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestPeerLogRedactsAddressesInErrors(t *testing.T) {
	for message, expected := range map[string]string{
		"read tcp 192.0.2.1:7100->198.51.100.7:51234: connection reset": "read tcp [address]->[address]: connection reset",
		"dial tcp [2001:db8::7]:7100: i/o timeout":                      "dial tcp [address]: i/o timeout",
		"dial tcp [fe80::1%eth0]:7100: i/o timeout":                     "dial tcp [address]: i/o timeout",
		"handshake with ada.example.org:7100: EOF":                      "handshake with [address]: EOF",
		"dial tcp: lookup ada.example.org: no such host":                "dial tcp: [address]: no such host",
		"handshake with ada-laptop:7100: EOF":                           "handshake with [address]: EOF",
		"handshake with ada.example.org.:7100: EOF":                     "handshake with [address]: EOF",
		"dial tcp: lookup ada on 192.0.2.53:53: no such host":           "dial tcp: [address] on [address]: no such host",
		"dial tcp: address ada.example.org: missing port in address":    "dial tcp: [address]: missing port in address",
		"no route to 2001:db8::7":                                       "no route to [address]",
		"write copies/labels.v1 at 2027-01-08T09:30:00Z: [3 4]":         "write copies/labels.v1 at 2027-01-08T09:30:00Z: [3 4]",
	} {
		for level, expected := range map[slog.Level]string{slog.LevelInfo: expected, slog.LevelDebug: message} {
			var log strings.Builder
			(&application{stderr: &log}).createLogger(level).Warn("failed", "error", errors.New(message), "address", "192.0.2.1:7100")
			stamp, _, _ := strings.Cut(strings.TrimPrefix(log.String(), "time="), " ")
			if _, err := time.Parse(time.RFC3339, stamp); err != nil {
				t.Errorf("level %s logged the time %q: %v", level, stamp, err)
			}
			if suffix := `error="` + expected + "\" address=192.0.2.1:7100\n"; !strings.HasSuffix(log.String(), suffix) {
				t.Errorf("level %s logged %q, expected the suffix %q", level, log.String(), suffix)
			}
		}
	}
}

func TestLogKeepsTheActiveHours(t *testing.T) {
	var log strings.Builder
	(&application{stderr: &log}).createLogger(slog.LevelInfo).Info("pausing", "reason", `active_hours is "22:00-07:00, 9:30am to 1:15pm" on ada:7100`)
	if expected := `22:00-07:00, 9:30am to 1:15pm\" on [address]`; !strings.Contains(log.String(), expected) {
		t.Errorf("the log is %q, expected %q in it", log.String(), expected)
	}
}
