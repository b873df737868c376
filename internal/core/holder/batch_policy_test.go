package holder

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestSelectCopiesSplitsLargeBatchesEvenlyAndMergesSmallOnes(t *testing.T) {
	const countLimit, sizeLimit = 4, 100
	for name, example := range map[string]struct {
		batches        [][]int64 // The first is the head.
		retrySizeLimit int64
		isJoinRefused  bool
		expectedSizes  []int64
	}{
		"count within the tolerance": {batches: [][]int64{{1, 2, 3, 4, 5, 6}, {7}}, expectedSizes: []int64{1, 2, 3, 4, 5, 6}},
		"count beyond it":            {batches: [][]int64{{1, 2, 3, 4, 5, 6, 7, 8, 9}}, expectedSizes: []int64{1, 2, 3}},
		"size beyond it":             {batches: [][]int64{{40, 40, 40, 40}}, expectedSizes: []int64{40, 40}},
		"one large object":           {batches: [][]int64{{500, 400}}, expectedSizes: []int64{500}},
		"refused for its size":       {batches: [][]int64{{500, 10}}, retrySizeLimit: sizeLimit, expectedSizes: []int64{10}},
		"whole batches that fit":     {batches: [][]int64{{10}, {95}, {1, 2, 3, 4}, {20, 30}}, expectedSizes: []int64{10, 20, 30}},
		"batches that may not join":  {batches: [][]int64{{10}, {20}}, isJoinRefused: true, expectedSizes: []int64{10}},
	} {
		inventory := newInventory(1)
		for index, sizes := range example.batches {
			addCurrentBatch(inventory, protocol.TransferID(1+index), sizes...).retry.sizeLimit = example.retrySizeLimit
		}
		var sizes []int64
		for _, held := range selectCopies(inventory.batches[0], protocol.BatchClass{}, countLimit, sizeLimit, func(*batch) bool { return !example.isJoinRefused }).copies {
			sizes = append(sizes, held.label.Size)
		}
		expectEqual(t, name, sizes, example.expectedSizes)
	}
}

func TestDeadlineFollowsANewEpoch(t *testing.T) {
	const now, formerEpoch = time.Hour, 10 * time.Minute
	for name, example := range map[string]struct{ age, remaining, epoch, expectedRemaining time.Duration }{
		"longer":                       {2 * time.Minute, 8 * time.Minute, 20 * time.Minute, 16 * time.Minute},
		"shorter":                      {0, 8 * time.Minute, 5 * time.Minute, 4 * time.Minute},
		"shorter, and nearly exceeded": {5*time.Minute + protocol.GracePeriod/2, 4 * time.Minute, 5 * time.Minute, 0},
		"shorter, and exceeded":        {8 * time.Minute, 2 * time.Minute, 5 * time.Minute, time.Minute},
		"overdue":                      {11 * time.Minute, -time.Minute, 20 * time.Minute, -time.Minute},
	} {
		hold := holdState{acquiredAt: now - example.age, deadline: now + example.remaining}
		hold.rescaleDeadline(now, example.epoch, float64(example.epoch)/float64(formerEpoch))
		expectEqual(t, name, hold.deadline-now, example.expectedRemaining)
	}
}

func TestOnlyARefusalForSpaceHalvesTheHandoffs(t *testing.T) {
	var retry retryState
	retry.recordSearch(1000, false, false)
	expectEqual(t, "the state after a timeout", retry, retryState{lacksReceiver: true})
	retry.recordSearch(1000, false, true)
	expectEqual(t, "the limit after a refusal", retry.sizeLimit, 501)
	retry.postponeUntil(time.Hour)
	retry.recordSearch(500, true, false)
	expectEqual(t, "the state after an acceptance", retry, retryState{sizeLimit: 1002})
	retry.sizeLimit = protocol.MaxBatchSize
	retry.recordSearch(500, true, false)
	expectEqual(t, "the limit beyond a full batch", retry.sizeLimit, 0)
}

func TestPacingPeriodFollowsTheLatencyUpToTheLimitOfItsCause(t *testing.T) {
	var pacer startPacer
	for cause, expected := range map[urgencyCause][2]time.Duration{
		causeRotation: {0, maxRotationPeriod}, causeEvacuation: {minEvacuationPeriod, maxEvacuationPeriod},
		causeAlert: {minEvacuationPeriod, maxAlertPeriod}, causeDanger: {0, 0},
	} {
		expectEqual(t, "the periods", [2]time.Duration{pacer.getPeriod(time.Hour, cause, toleratedLatency), pacer.getPeriod(time.Hour, cause, time.Second)}, expected)
	}
	pacer.trackLatency(time.Minute, causeAlert, time.Second)
	pacer.trackLatency(time.Minute+time.Second, causeAlert, time.Millisecond)
	expectEqual(t, "the first period of an alert", pacer.getPeriod(time.Minute, causeAlert, 0), firstAlertPeriod)
	expectEqual(t, "its period after two halvings", pacer.getPeriod(time.Minute+2*alertHalvingPeriod, causeAlert, 0), firstAlertPeriod/4)
	expectEqual(t, "the period on a path that was slow before", pacer.getPeriod(time.Hour, causeAlert, time.Second), minEvacuationPeriod)
	pacer.recordStart(time.Hour, time.Minute, 2*minPacedLoad, 4*minPacedLoad)
	expectEqual(t, "the start after half of the load", pacer.getNextStart(time.Minute), time.Hour+30*time.Second)
}
