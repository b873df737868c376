package blobstore

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadBackBudgetSamplesOnlyASaturatedDisk(t *testing.T) {
	const batchCount = 1000
	for _, test := range []struct {
		byteCount          int64
		readDuration       time.Duration
		minCount, maxCount int
	}{
		{1e3, 45 * time.Millisecond, batchCount, batchCount},
		{12e6, 500 * time.Millisecond, batchCount, batchCount},
		{1e3, 500 * time.Millisecond, 90, 110},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget := newReadBackBudget()
			checkedCount, ticks := 0, time.Tick(time.Second)
			for range batchCount {
				<-ticks
				_ = budget.runCheck(test.byteCount, func() error {
					checkedCount++
					time.Sleep(test.readDuration)
					return nil
				})
			}
			if checkedCount < test.minCount || checkedCount > test.maxCount {
				t.Errorf("with reads of %s, %d batches were checked, expected %d to %d", test.readDuration, checkedCount, test.minCount, test.maxCount)
			}
		})
	}
}

func TestReadBackBudgetSamplesADiskFarBelowItsPeakRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newReadBackBudget()
		budget.chargeRead(12e6, 10*time.Millisecond)
		if budget.chargeRead(12e6, 500*time.Millisecond) {
			t.Error("budget remains after 500 ms at 2% of the peak rate, expected none")
		}
	})
}
