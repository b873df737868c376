package units

import (
	"testing"
	"time"
)

func TestParseDuration(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{
		"0": 0, "-1s": -time.Second, "250ms": 250 * time.Millisecond, "10m0s": 10 * time.Minute, "1h 30min": 90 * time.Minute, "720H": 30 * day,
		"30d": 30 * day, " 30 Days ": 30 * day, "1.5d": 36 * time.Hour, "1d12h": 36 * time.Hour, "2w": 14 * day, "1 year": 365 * day,
	} {
		if actual, err := ParseDuration(text); err != nil || actual != expected {
			t.Errorf("%q is %s with the error %v, expected %s", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "30", "d", "6M", "6 months", "1,5d", "1 5d", "1.2.3d", "300y"} {
		if actual, err := ParseDuration(text); err == nil {
			t.Errorf("%q is %s, expected an error", text, actual)
		}
	}
}
