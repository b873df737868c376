package bench

import (
	"time"

	"custody/internal/base/usage"
	"custody/internal/protocol"
)

// Summary holds the figures of one part of a run. Maxima are over its Intervals.
type Summary struct {
	Name    string    `json:"name"`
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`

	RawHandoffRate float64 `json:"raw_handoffs_per_second"`
	// HandoffRate counts at most as many handoffs as there are objects in each epoch.
	HandoffRate      float64 `json:"handoffs_per_second"`
	HandoffByteRate  float64 `json:"handoff_bytes_per_second"` // Of the counted handoffs.
	CPUPerHandoff    float64 `json:"cpu_microseconds_per_handoff"`
	CPUPerRawHandoff float64 `json:"cpu_microseconds_per_raw_handoff"`
	// The payload is the sealed bytes of all committed handoffs. The cost includes reads and writes, except the bodies of reads.
	NetworkPerPayload          float64 `json:"network_bytes_per_payload_byte"`
	DiskPerPayload             float64 `json:"disk_bytes_per_payload_byte"`
	FailedHandoffCount         uint64  `json:"failed_handoff_count"`
	LongestHoldDuration        float64 `json:"longest_tenure_seconds"`
	LongestRunningHoldDuration float64 `json:"longest_running_tenure_seconds"` // Without peers that are down.
	// SampledHoldDuration is not rounded. The true maximum on running peers exceeds it by at most one sampling period.
	SampledHoldDuration float64 `json:"longest_sampled_tenure_seconds"`
	TwoCopyWindowP99    float64 `json:"two_copy_window_p99_milliseconds"`
	FullestOverMean     float64 `json:"fullest_peer_over_mean"`
	OutboundOnlyPercent float64 `json:"outbound_only_percent_of_bytes"` // The mean of the samples.
	NetworkByteRate     float64 `json:"network_bytes_per_second"`       // Without the bodies of reads.

	Parity *ParitySummary `json:"parity,omitempty"`

	Reads  OperationSummary                `json:"reads"`
	Writes OperationSummary                `json:"writes"`
	Series map[SeriesName]OperationSummary `json:"series"`
	Links  *LinkSummary                    `json:"links,omitempty"`

	PeerCount                float64 `json:"mean_peer_count"`
	PeerCorePercent          float64 `json:"peer_cpu_percent_of_core"`
	PeerResidentMegabytes    float64 `json:"peer_resident_megabytes"`
	MaxResidentMegabytes     float64 `json:"max_peer_resident_megabytes"`
	PeerConnectionCount      float64 `json:"peer_connection_count"`
	MaxConnectionCount       int64   `json:"max_peer_connection_count"`
	MaxHolderConnectionCount int64   `json:"max_holder_connection_count"`

	PeerUsage map[usage.Resource]ResourceUsage `json:"usage_per_peer"`

	ElectionCount            uint64  `json:"election_count"`
	ReplacementCount         uint64  `json:"witness_replacement_count"`
	PeerRestartCount         uint64  `json:"peer_restart_count"`
	MaxOverdueCount          int64   `json:"max_overdue_count"`
	MaxPendingTransferCount  int64   `json:"max_pending_transfer_count"`
	MaxGroupsWithoutMajority int64   `json:"max_groups_without_majority"`
	MaxUnreachablePeerCount  int64   `json:"max_unreachable_peer_count"`
	MaxEvacuatingPeerCount   int64   `json:"max_evacuating_peer_count"`
	EvacuatingSeconds        float64 `json:"evacuating_seconds"` // Of Intervals that ended with an evacuating peer not yet empty.
}

// ParitySummary holds the figures of a Summary that had parity objects.
type ParitySummary struct {
	// StoredOverDocuments and UnprotectedCount describe the last Interval.
	StoredOverDocuments    float64 `json:"stored_bytes_over_document_bytes"`
	UnprotectedCount       int64   `json:"unprotected_count"`
	MaxDegradedStripeCount int64   `json:"max_degraded_stripe_count"`
	DerivedPerPayload      float64 `json:"derived_bytes_per_payload_byte"`
	RebuiltCount           uint64  `json:"rebuilt_count"`
	DecodedOverDirectP50   float64 `json:"decoded_read_p50_over_direct"`
}

// OperationSummary holds the figures of reads or writes.
type OperationSummary struct {
	Counts          map[Verdict]uint64 `json:"counts"`
	AnsweredRate    float64            `json:"answered_per_second"`
	AnsweredPercent float64            `json:"answered_percent"`
	// AnsweredWithoutDeadHoldersPercent disregards only Operations.DeadHolderCount.
	AnsweredWithoutDeadHoldersPercent float64 `json:"answered_without_dead_holders_percent"`
	P50                               float64 `json:"p50_milliseconds"`
	P99                               float64 `json:"p99_milliseconds"`
	P999                              float64 `json:"p999_milliseconds"`
	Max                               float64 `json:"max_milliseconds"`
}

// summarizeIntervals computes the figures of intervals, which must not be empty.
func summarizeIntervals(name string, intervals []Interval, result *Result) Summary {
	summary := Summary{Name: name, Start: intervals[0].Start, Series: map[SeriesName]OperationSummary{}}
	var flows Flows
	var levelSum Levels
	for index := range intervals {
		interval := &intervals[index]
		summary.Seconds += interval.Length.Seconds()
		flows.addTotals(&interval.Flows)
		levelSum.addTotals(&interval.Levels)
		summary.recordMaxima(interval)
	}
	summary.recordFlows(&flows)
	summary.Reads = summarizeOperations(&flows.Reads, summary.Seconds)
	summary.Writes = summarizeOperations(&flows.Writes, summary.Seconds)
	for name, operations := range flows.Series {
		summary.Series[name] = summarizeOperations(operations, summary.Seconds)
	}
	if levelSum.ParityByteCount > 0 {
		summary.Parity = summarizeParity(intervals, &flows, summary.Series)
	}
	if result.Links != nil {
		summary.Links = result.Links.summarizeFlows(&flows, &summary)
	}
	summary.OutboundOnlyPercent = 100 * computeRatio(levelSum.OutboundOnlyByteCount, levelSum.HeldByteCount)
	summary.SampledHoldDuration = levelSum.OldestRunningHoldDuration.Seconds()
	summary.LongestHoldDuration = max(levelSum.OldestHoldDuration, flows.HoldDuration.GetQuantile(1)).Seconds()
	summary.LongestRunningHoldDuration = max(levelSum.OldestRunningHoldDuration, flows.HoldDuration.GetQuantile(1)).Seconds()
	summary.PeerCount = computeRatio(levelSum.ReachablePeerCount, len(intervals))
	// A peer that a split hid reports what it did meanwhile once it answers again.
	reportingCount := max(summary.PeerCount, float64(intervals[len(intervals)-1].Levels.ReachablePeerCount))
	summary.PeerUsage = summarizeUsage(flows.Usage, reportingCount)
	summary.PeerCorePercent = 100 * computeRatio(flows.CPUTime.Seconds(), reportingCount*summary.Seconds)
	summary.PeerResidentMegabytes = computeRatio(levelSum.ResidentByteCount, levelSum.ReachablePeerCount) / 1e6
	summary.MaxResidentMegabytes = computeRatio(levelSum.MaxResidentByteCount, 1e6)
	summary.PeerConnectionCount = computeRatio(levelSum.ConnectionCount, levelSum.ReachablePeerCount)
	summary.MaxConnectionCount = levelSum.MaxConnectionCount
	summary.MaxHolderConnectionCount = levelSum.MaxHolderConnectionCount
	return summary
}

func summarizeParity(intervals []Interval, flows *Flows, series map[SeriesName]OperationSummary) *ParitySummary {
	last := &intervals[len(intervals)-1].Levels
	summary := &ParitySummary{
		StoredOverDocuments: computeRatio(last.DocumentByteCount+last.ParityByteCount, last.DocumentByteCount), UnprotectedCount: last.UnprotectedCount,
		DerivedPerPayload: computeRatio(flows.DerivedByteCount, flows.HandoffByteCount), RebuiltCount: flows.RebuiltCount,
		DecodedOverDirectP50: computeRatio(series[SeriesDecodedRead].P50, series[SeriesDirectRead].P50),
	}
	for index := range intervals {
		summary.MaxDegradedStripeCount = max(summary.MaxDegradedStripeCount, intervals[index].Levels.DegradedStripeCount)
	}
	return summary
}

func (s *Summary) recordMaxima(interval *Interval) {
	levels := &interval.Levels
	s.FullestOverMean = max(s.FullestOverMean, computeRatio(levels.MaxCopyCount*levels.ActivePeerCount, levels.CopyCount))
	s.MaxOverdueCount = max(s.MaxOverdueCount, levels.OverdueCount)
	s.MaxPendingTransferCount = max(s.MaxPendingTransferCount, levels.PendingTransferCount)
	s.MaxGroupsWithoutMajority = max(s.MaxGroupsWithoutMajority, levels.GroupsWithoutMajority)
	s.MaxUnreachablePeerCount = max(s.MaxUnreachablePeerCount, levels.UnreachablePeerCount)
	s.MaxEvacuatingPeerCount = max(s.MaxEvacuatingPeerCount, levels.EvacuatingPeerCount)
	if levels.EvacuatingPeerCount > 0 {
		s.EvacuatingSeconds += interval.Length.Seconds()
	}
}

func (s *Summary) recordFlows(flows *Flows) {
	counted := min(float64(flows.HandoffCount), flows.DueHandoffCount)
	s.RawHandoffRate = computeRatio(flows.HandoffCount, s.Seconds)
	s.HandoffRate = computeRatio(counted, s.Seconds)
	s.HandoffByteRate = s.HandoffRate * computeRatio(flows.HandoffByteCount, flows.HandoffCount)
	s.CPUPerHandoff = computeRatio(flows.CPUTime.Microseconds(), counted)
	s.CPUPerRawHandoff = computeRatio(flows.CPUTime.Microseconds(), flows.HandoffCount)
	networkByteCount := float64(flows.NetworkByteCount) - float64(flows.ReadByteCount)
	s.NetworkPerPayload, s.NetworkByteRate = computeRatio(networkByteCount, flows.HandoffByteCount), computeRatio(networkByteCount, s.Seconds)
	s.DiskPerPayload = computeRatio(flows.DiskByteCount, flows.HandoffByteCount)
	s.FailedHandoffCount = flows.FailedHandoffCount
	s.TwoCopyWindowP99 = getMilliseconds(&flows.Overlap, 0.99)
	s.ElectionCount, s.ReplacementCount, s.PeerRestartCount = flows.ElectionCount, flows.ReplacementCount, flows.PeerRestartCount
}

func summarizeOperations(operations *Operations, seconds float64) OperationSummary {
	counts, total := operations.Counts, operations.getTotal()
	answered := counts[VerdictAnswered]
	return OperationSummary{
		Counts:                            counts,
		AnsweredRate:                      computeRatio(answered, seconds),
		AnsweredPercent:                   100 * computeRatio(answered, total),
		AnsweredWithoutDeadHoldersPercent: 100 * computeRatio(answered, total-operations.DeadHolderCount),
		P50:                               getMilliseconds(&operations.Latency, 0.5),
		P99:                               getMilliseconds(&operations.Latency, 0.99),
		P999:                              getMilliseconds(&operations.Latency, 0.999),
		Max:                               getMilliseconds(&operations.Latency, 1),
	}
}

func getMilliseconds(histogram *protocol.Histogram, quantile float64) float64 {
	return computeRatio(histogram.GetQuantile(quantile), time.Millisecond)
}

type number interface {
	~int | ~int64 | ~uint64 | ~float64
}

// computeRatio returns zero if divisor is zero, because JSON has no infinity.
func computeRatio[Dividend, Divisor number](dividend Dividend, divisor Divisor) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}
