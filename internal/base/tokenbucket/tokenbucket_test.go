package tokenbucket

import (
	"testing"
	"time"
)

func TestBucketAllowsItsCapacityAndThenItsRate(t *testing.T) {
	bucket, takenCount := Bucket{Capacity: 5, RefillInterval: time.Second}, 0
	for now := time.Hour; now <= time.Hour+10*time.Second; now += time.Millisecond {
		if bucket.TakeToken(now) {
			takenCount++
		}
	}
	if takenCount != 15 {
		t.Errorf("took %d tokens in 10 s, expected 15", takenCount)
	}
}

func TestDebtDelaysTheNextTokenUntilTheRefillRestarts(t *testing.T) {
	bucket := Bucket{Capacity: 5, RefillInterval: time.Second}
	bucket.ChargeTokens(0, 8)
	if usedCount, delay := bucket.CountUsedTokens(time.Second), bucket.GetDelay(time.Second); usedCount != 7 || delay != 3*time.Second {
		t.Errorf("%d tokens are used and the delay is %s, expected 7 and 3s", usedCount, delay)
	}
	bucket.RestartRefill(time.Second)
	if delay := bucket.GetDelay(time.Second); delay != time.Second {
		t.Errorf("the delay after RestartRefill is %s, expected 1s", delay)
	}
}
