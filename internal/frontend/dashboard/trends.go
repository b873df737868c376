package dashboard

import (
	"slices"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const (
	maxSampleCount = 180
	maxSampleAge   = time.Hour
	rateWindow     = 10 * time.Second // The handoff rate is a mean over at least this period, once it has passed.
	// maxIncompleteProgress is shown for a peer that has no recorded object, but whose disk is not yet empty.
	maxIncompleteProgress = 0.99
)

// sample is one point of the charts.
type sample struct {
	Time                protocol.Timestamp `json:"time_ms"`
	HandoffRate         float64            `json:"handoff_rate"`
	HoldDurationSeconds float64            `json:"tenure_seconds"`
	FollowsGap          bool               `json:"follows_gap,omitempty"` // No line may join it to the previous sample.
}

// counterReading is the sum of the handoff counters of the groups that answered one survey.
type counterReading struct {
	time               time.Time
	handoffCount       uint64
	markerEpochs       admin.MarkerEpochs
	unresponsiveGroups []protocol.GroupID
}

// emptyReport is a peer's reply that its disk is empty.
type emptyReport struct {
	time  time.Time
	basis admin.ReportBasis
}

// trends holds what the dashboard derives from successive surveys. The zero value is ready for use.
type trends struct {
	samples  []sample
	readings []counterReading // Oldest first. All have the same unresponsiveGroups.
	hasGap   bool             // Since the last sample.
	// evacuationSizes has the documents and parity objects of each peer when it began to evacuate, or when it was first seen evacuating.
	evacuationSizes map[protocol.PeerID]int64
	// emptyReports has the evacuating peers whose latest reply reported an empty disk.
	emptyReports map[protocol.PeerID]emptyReport
}

// markGap keeps the next survey from being compared with those before a period without surveys.
func (t *trends) markGap() {
	t.readings = nil
	clear(t.evacuationSizes)
	clear(t.emptyReports) // A peer may have returned to service during the gap.
}

// addSample returns a copy of the retained samples. It adds none if the handoff rate is unknown.
func (t *trends) addSample(survey *admin.Survey) []sample {
	rate, isKnown := t.addReading(survey)
	if isKnown {
		t.samples = append(t.samples[max(0, len(t.samples)+1-maxSampleCount):], sample{
			Time: protocol.NewTimestamp(survey.Status.Time), HandoffRate: rate, HoldDurationSeconds: survey.Status.LongestHoldDurationSeconds,
			FollowsGap: t.hasGap,
		})
	}
	t.hasGap = !isKnown
	t.samples = slices.DeleteFunc(t.samples, func(s sample) bool { return survey.Status.Time.Sub(s.Time.GetTime()) > maxSampleAge })
	return append([]sample{}, t.samples...)
}

// addReading returns the handoffs of documents per second. It compares only sums over the same groups,
// because a group that answers again adds its whole history to the sum.
func (t *trends) addReading(survey *admin.Survey) (rate float64, isKnown bool) {
	reading := counterReading{time: survey.Status.Time, handoffCount: survey.Status.HandoffCount, markerEpochs: survey.MarkerEpochs}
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
	if len(t.readings) == 1 || len(reading.unresponsiveGroups) == len(survey.Groups) {
		return 0, false
	}
	first := t.readings[0]
	handoffCount := reading.handoffCount - first.handoffCount
	handoffCount -= min(reading.markerEpochs.CountHandoffsSince(first.markerEpochs), handoffCount)
	return float64(handoffCount) / reading.time.Sub(first.time).Seconds(), true
}

func (r counterReading) isSuccessorOf(previous counterReading) bool {
	return r.time.After(previous.time) && r.handoffCount >= previous.handoffCount && slices.Equal(r.unresponsiveGroups, previous.unresponsiveGroups)
}

// trackEvacuation records the load of any peer, and returns the progress of an evacuating one.
// Replicas are no part of it, because groups replace an unreachable witness whose disk keeps everything.
func (t *trends) trackEvacuation(peer *admin.Peer, status *admin.Status) evacuationRow {
	if t.evacuationSizes == nil {
		t.evacuationSizes, t.emptyReports = map[protocol.PeerID]int64{}, map[protocol.PeerID]emptyReport{}
	}
	isEvacuating, copyCount := peer.State.IsEvacuating(), peer.ObjectCount+peer.ParityCount
	if !isEvacuating || copyCount > t.evacuationSizes[peer.ID] {
		t.evacuationSizes[peer.ID] = copyCount
	}
	if !isEvacuating || peer.IsReachable || copyCount > 0 {
		delete(t.emptyReports, peer.ID)
	}
	var progress *float64
	switch {
	case isEvacuating && peer.IsEmpty:
		progress, t.emptyReports[peer.ID] = new(1.0), emptyReport{status.Time, peer.GetReportBasis()}
	case isEvacuating && peer.IsReachable && !status.IsPartial:
		progress = new(min(1-float64(copyCount)/float64(max(t.evacuationSizes[peer.ID], 1)), maxIncompleteProgress))
	}
	row := evacuationRow{Peer: peer, Name: peer.GetName(), Progress: progress}
	// A group that does not answer may be on the peer's side of a split, and record objects on it.
	if report := t.emptyReports[peer.ID]; peer.IsReachable || !status.IsPartial {
		row.EmptyAt, row.emptyBasis = report.time, report.basis
	}
	return row
}
