package dashboard

import (
	"slices"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const (
	maxSampleCount = 180
	rateWindow     = 10 * time.Second // The handoff rate is a mean over at least this period, once it has passed.
	// maxIncompleteProgress is shown for a peer that has no recorded object or replica, but whose disk is not yet empty.
	maxIncompleteProgress = 0.99
)

// sample is one point of the charts.
type sample struct {
	Time                protocol.Timestamp `json:"time_ms"`
	HandoffRate         float64            `json:"handoff_rate"`
	HoldDurationSeconds float64            `json:"tenure_seconds"`
}

// counterReading is the sum of the handoff counters of the groups that answered one survey.
type counterReading struct {
	time               time.Time
	handoffCount       uint64
	unresponsiveGroups []protocol.GroupID
}

// trends holds what the dashboard derives from successive surveys. The zero value is ready for use.
type trends struct {
	samples  []sample
	readings []counterReading // Oldest first. All have the same unresponsiveGroups.
	// evacuationSizes has the objects and replicas of each peer when it began to evacuate, or when it was first seen evacuating.
	evacuationSizes map[protocol.PeerID]int64
}

// clearSeries makes the charts start again after a period without surveys.
func (t *trends) clearSeries() { t.samples, t.readings = nil, nil }

// addSample returns a copy of the retained samples. It adds none if the handoff rate is unknown.
func (t *trends) addSample(survey *admin.Survey) []sample {
	if rate, isKnown := t.addReading(survey); isKnown {
		t.samples = append(t.samples[max(0, len(t.samples)+1-maxSampleCount):], sample{
			Time: protocol.NewTimestamp(survey.Status.Time), HandoffRate: rate, HoldDurationSeconds: survey.Status.LongestHoldDurationSeconds,
		})
	}
	return append([]sample{}, t.samples...)
}

// addReading returns the handoffs per second. It compares only sums over the same groups,
// because a group that answers again adds its whole history to the sum.
func (t *trends) addReading(survey *admin.Survey) (rate float64, isKnown bool) {
	reading := counterReading{time: survey.Status.Time, handoffCount: survey.Status.HandoffCount}
	for _, group := range survey.Groups {
		if !group.HasMajority {
			reading.unresponsiveGroups = append(reading.unresponsiveGroups, group.ID)
		}
	}
	if count := len(t.readings); count > 0 && !reading.isSuccessorOf(t.readings[count-1]) {
		t.readings = nil
	}
	t.readings = append(t.readings, reading)
	for len(t.readings) > 1 && reading.time.Sub(t.readings[1].time) >= rateWindow {
		t.readings = t.readings[1:]
	}
	if len(t.readings) == 1 {
		return 0, false
	}
	first := t.readings[0]
	return float64(reading.handoffCount-first.handoffCount) / reading.time.Sub(first.time).Seconds(), true
}

func (r counterReading) isSuccessorOf(previous counterReading) bool {
	return r.time.After(previous.time) && r.handoffCount >= previous.handoffCount && slices.Equal(r.unresponsiveGroups, previous.unresponsiveGroups)
}

// trackEvacuation records the load of any peer, and returns the progress of an evacuating one.
func (t *trends) trackEvacuation(peer *admin.Peer) (progress float64) {
	if t.evacuationSizes == nil {
		t.evacuationSizes = map[protocol.PeerID]int64{}
	}
	remainingCount := peer.ObjectCount + int64(peer.ReplicaCount)
	if !peer.State.IsEvacuating() || remainingCount > t.evacuationSizes[peer.ID] {
		t.evacuationSizes[peer.ID] = remainingCount
	}
	if peer.IsEmpty && remainingCount == 0 {
		return 1
	}
	return min(1-float64(remainingCount)/float64(max(t.evacuationSizes[peer.ID], 1)), maxIncompleteProgress)
}
