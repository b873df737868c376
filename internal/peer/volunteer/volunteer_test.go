package volunteer

import (
	"testing"
	"time"

	"custody/internal/base/health"
	"custody/internal/base/units"
	"custody/internal/peer/control"
	"custody/internal/protocol"
)

func TestEstimatePrefersObservedProgress(t *testing.T) {
	var monitor Monitor
	start := time.Now()
	for _, sample := range []struct {
		elapsed, expected time.Duration
		byteCount         int64
		peerRate          units.Rate
	}{
		{0, 40 * time.Second, 100e6, 0},
		{time.Second, 90 * time.Second, 90e6, 1e6},
		{4 * time.Second, 6 * time.Second, 60e6, 1e6},
	} {
		progress := Progress{ByteCount: sample.byteCount}
		monitor.estimateTime(&progress, sample.peerRate, start.Add(sample.elapsed))
		if progress.RemainingTime != sample.expected || progress.IsRateAssumed != (sample.elapsed == 0) {
			t.Errorf("after %s the progress is %+v, expected %s remaining", sample.elapsed, progress, sample.expected)
		}
	}
}

func TestEstimateCountsTheBytesOfUnfinishedHandoffs(t *testing.T) {
	var monitor Monitor
	start := time.Now()
	monitor.estimateTime(&Progress{ByteCount: 60e6 + 100, sentByteCount: 1e9}, 0, start)
	progress := Progress{ByteCount: 60e6, sentByteCount: 1e9 + 9e6}
	if monitor.estimateTime(&progress, 0, start.Add(3*time.Second)); progress.RemainingTime != 20*time.Second {
		t.Errorf("the remaining time is %s, expected 20s", progress.RemainingTime)
	}
}

func TestClockCheckIgnoresOneWrongObserver(t *testing.T) {
	for expected, offsets := range map[health.Level][3]time.Duration{
		health.LevelOK:      {time.Hour, 0, time.Second},
		health.LevelWarning: {-time.Hour, 0, -time.Hour},
	} {
		observations := []control.Observation{{ClockOffset: offsets[0]}, {ClockOffset: offsets[1]}, {ClockOffset: offsets[2]}}
		if check := checkClock(observations); check.Verdict != expected {
			t.Errorf("offsets %v gave %+v, expected %s", offsets, check, expected)
		}
	}
}

func TestCertificateCheckWarnsBeforeExpiry(t *testing.T) {
	now := time.Now()
	for remainingDays, expected := range map[int]health.Level{-1: health.LevelFailed, 29: health.LevelWarning, 31: health.LevelOK} {
		if check := checkCertificate(now.AddDate(0, 0, remainingDays), now); check.Verdict != expected {
			t.Errorf("%d remaining days gave %+v, expected %s", remainingDays, check, expected)
		}
	}
}

func TestEvacuationThatDoesNotAdvanceNamesItsObstacle(t *testing.T) {
	const byteCount = 60 * int64(slowestUploadRate)
	for _, test := range []struct {
		writeError string
		counters   protocol.HolderCounters
		elapsed    time.Duration
		expected   Obstacle
	}{
		{"input/output error", protocol.HolderCounters{BlockedGroupCount: 1}, 0, ObstacleWriteError},
		{"", protocol.HolderCounters{UnconfirmedCount: 1}, stallTimeout - 1, ObstacleNone},
		{"", protocol.HolderCounters{UnconfirmedCount: 1}, stallTimeout, ObstacleUndecided},
		{"", protocol.HolderCounters{UnconfirmedCount: 1, BlockedGroupCount: 1}, stallTimeout, ObstacleNoMajority},
		{"", protocol.HolderCounters{}, stallTimeout, ObstacleStalled},
		{"", protocol.HolderCounters{ActiveHandoffCount: 1, ByteCount: byteCount}, time.Minute, ObstacleNone},
		{"", protocol.HolderCounters{ActiveHandoffCount: 1, ByteCount: byteCount}, time.Minute + stallTimeout, ObstacleStalled},
	} {
		var monitor Monitor
		report, start := &control.Report{WriteError: test.writeError, OtherPeerCount: 1}, time.Now()
		report.Status.Holder = test.counters
		getObstacle := func(copyCount int, elapsed time.Duration) Obstacle {
			report.Status.Holder.CopyCount = copyCount
			progress := convertReport(report)
			monitor.detectStall(&progress, report.Status.Holder, start.Add(elapsed))
			return progress.Obstacle
		}
		getObstacle(2, -time.Hour) // The departure of a copy restarts the timeout.
		getObstacle(1, 0)
		if actual := getObstacle(1, test.elapsed); actual != test.expected {
			t.Errorf("obstacle is %q for %+v", actual, test)
		}
	}
}
