package reactor

import (
	"math"
	"testing"
	"time"
)

func TestBackoffDoublesUpToMaxWithoutOverflow(t *testing.T) {
	backoff := Backoff{Min: time.Second, Max: 5 * time.Second}
	for retryCount, expectedSeconds := range map[int]float64{0: 1, 1: 2, 2: 4, 3: 5, 34: 5, 64: 5, math.MaxInt: 5} {
		if delay := backoff.GetDelay(retryCount); delay.Seconds() != expectedSeconds {
			t.Errorf("GetDelay(%d) = %s, expected %g s", retryCount, delay, expectedSeconds)
		}
	}
}
