package bench

import (
	"time"

	"custody/internal/base/usage"
	"custody/internal/protocol"
)

// Interval is one element of the time series. Its bounds are multiples of the
// sampling period on the wall clock, so the Intervals of all shards coincide.
type Interval struct {
	Start      time.Time     `json:"start"`
	Length     time.Duration `json:"length_ns"`
	IsWarmup   bool          `json:"is_warmup,omitempty"`
	ShardCount int           `json:"shard_count"` // The number of shards that reported this Interval.
	Flows      Flows         `json:"flows"`
	Levels     Levels        `json:"levels"`
}

func (i *Interval) getEnd() time.Time { return i.Start.Add(i.Length) }

// Flows holds what happened during an Interval. It adds up over shards and over time.
type Flows struct {
	HandoffCount     uint64 `json:"handoff_count,omitzero"`
	HandoffByteCount uint64 `json:"handoff_byte_count,omitzero"`
	// DueHandoffCount is the number of objects multiplied by the epochs that passed.
	DueHandoffCount    float64            `json:"due_handoff_count,omitzero"`
	FailedHandoffCount uint64             `json:"failed_handoff_count,omitzero"`
	ElectionCount      uint64             `json:"election_count,omitzero"`
	ReplacementCount   uint64             `json:"replacement_count,omitzero"`
	PeerRestartCount   uint64             `json:"peer_restart_count,omitzero"`
	CPUTime            time.Duration      `json:"cpu_ns,omitzero"`
	NetworkByteCount   uint64             `json:"network_byte_count,omitzero"` // Sent by peers.
	ReadByteCount      uint64             `json:"read_byte_count,omitzero"`    // The part of it in the bodies of reads.
	DiskByteCount      uint64             `json:"disk_byte_count,omitzero"`    // Written by peers.
	DerivedByteCount   uint64             `json:"derived_byte_count,omitzero"` // Read by encoders.
	RebuiltCount       uint64             `json:"rebuilt_count,omitzero"`
	HoldDuration       protocol.Histogram `json:"tenure,omitzero"`
	Overlap            protocol.Histogram `json:"overlap,omitzero"`
	Reads              Operations         `json:"reads,omitzero"` // Those that began in the Interval.
	Writes             Operations         `json:"writes,omitzero"`
	Usage              usage.Counts       `json:"usage,omitempty"`

	Series map[SeriesName]*Operations `json:"series,omitempty"`
	// The following fields are measured on the links of the home network.
	UplinkByteCount            uint64 `json:"uplink_byte_count,omitzero"`
	DroppedPacketCount         uint64 `json:"dropped_packet_count,omitzero"`
	HouseholdUploadByteCount   uint64 `json:"household_upload_byte_count,omitzero"`
	HouseholdDownloadByteCount uint64 `json:"household_download_byte_count,omitzero"`
}

// SeriesName identifies a latency that is measured beside those of whole reads and writes.
type SeriesName string

// The series.
const (
	SeriesFirstByte         SeriesName = "read_first_byte"
	SeriesNotEvacuatedRead  SeriesName = "read_not_evacuated" // During an evacuation, of the objects that no alerted peer held.
	SeriesReadAfterHeal     SeriesName = "read_after_heal"    // Those that began after a split had ended.
	SeriesHotRead           SeriesName = "hot_read"
	SeriesPlainGet          SeriesName = "plain_get"
	SeriesPlainGetFirstByte SeriesName = "plain_get_first_byte"
	SeriesNewHolder         SeriesName = "new_holder_read"
	SeriesOneOffGet         SeriesName = "one_off_get"
	SeriesDirectRead        SeriesName = "direct_read"  // The answered reads that the holder served.
	SeriesDecodedRead       SeriesName = "decoded_read" // The other answered reads.
	// SeriesProtection runs from the acknowledgement of a write until its version is protected. No request expedites the leader's plan.
	SeriesProtection        SeriesName = "time_to_protection"
	SeriesAwaitedProtection SeriesName = "put_wait_protected"
)

var allSeries = []SeriesName{
	SeriesFirstByte, SeriesNotEvacuatedRead, SeriesReadAfterHeal, SeriesHotRead, SeriesPlainGet, SeriesPlainGetFirstByte, SeriesNewHolder, SeriesOneOffGet,
	SeriesDirectRead, SeriesDecodedRead, SeriesProtection, SeriesAwaitedProtection,
}

func (f *Flows) addSeries(name SeriesName, operations *Operations) {
	if len(operations.Counts) == 0 {
		return
	}
	if f.Series == nil {
		f.Series = map[SeriesName]*Operations{}
	}
	if f.Series[name] == nil {
		f.Series[name] = new(Operations)
	}
	f.Series[name].addTotals(operations)
}

func (f *Flows) addTotals(other *Flows) {
	f.HandoffCount += other.HandoffCount
	f.HandoffByteCount += other.HandoffByteCount
	f.DueHandoffCount += other.DueHandoffCount
	f.FailedHandoffCount += other.FailedHandoffCount
	f.ElectionCount += other.ElectionCount
	f.ReplacementCount += other.ReplacementCount
	f.PeerRestartCount += other.PeerRestartCount
	f.CPUTime += other.CPUTime
	f.NetworkByteCount += other.NetworkByteCount
	f.ReadByteCount += other.ReadByteCount
	f.DiskByteCount += other.DiskByteCount
	f.DerivedByteCount += other.DerivedByteCount
	f.RebuiltCount += other.RebuiltCount
	f.HoldDuration.Add(other.HoldDuration)
	f.Overlap.Add(other.Overlap)
	f.Reads.addTotals(&other.Reads)
	f.Writes.addTotals(&other.Writes)
	f.addUsage(other.Usage)
	for name, operations := range other.Series {
		f.addSeries(name, operations)
	}
	f.UplinkByteCount += other.UplinkByteCount
	f.DroppedPacketCount += other.DroppedPacketCount
	f.HouseholdUploadByteCount += other.HouseholdUploadByteCount
	f.HouseholdDownloadByteCount += other.HouseholdDownloadByteCount
}

// Levels holds the state at the end of an Interval. It combines over shards, but not over time.
type Levels struct {
	ObjectCount           int64         `json:"object_count,omitzero"`
	OverdueCount          int64         `json:"overdue_count,omitzero"`
	PendingTransferCount  int64         `json:"pending_transfer_count,omitzero"`
	GroupsWithoutMajority int64         `json:"groups_without_majority,omitzero"`
	OldestHoldDuration    time.Duration `json:"oldest_tenure_ns,omitzero"`
	// DocumentByteCount and ParityByteCount are sealed bytes. No other count of objects includes parity.
	DocumentByteCount   int64 `json:"document_byte_count,omitzero"`
	ParityByteCount     int64 `json:"parity_byte_count,omitzero"`
	UnprotectedCount    int64 `json:"unprotected_count,omitzero"`
	DegradedStripeCount int64 `json:"degraded_stripe_count,omitzero"`
	// ReachablePeerCount is the number of peers that the fields after UnreachablePeerCount describe.
	ReachablePeerCount   int64 `json:"reachable_peer_count,omitzero"`
	UnreachablePeerCount int64 `json:"unreachable_peer_count,omitzero"`
	ActivePeerCount      int64 `json:"active_peer_count,omitzero"`     // Not evacuating.
	EvacuatingPeerCount  int64 `json:"evacuating_peer_count,omitzero"` // Evacuating and not yet empty.
	CopyCount            int64 `json:"copy_count,omitzero"`            // On active peers.
	MaxCopyCount         int64 `json:"max_copy_count,omitzero"`
	ResidentByteCount    int64 `json:"resident_byte_count,omitzero"`
	MaxResidentByteCount int64 `json:"max_resident_byte_count,omitzero"`
	ConnectionCount      int64 `json:"connection_count,omitzero"`
	MaxConnectionCount   int64 `json:"max_connection_count,omitzero"`
	// HeldByteCount covers active peers, and OutboundOnlyByteCount those of them that cannot be dialled.
	HeldByteCount         int64 `json:"held_byte_count,omitzero"`
	OutboundOnlyByteCount int64 `json:"outbound_only_byte_count,omitzero"`
	// OldestRunningHoldDuration is OldestHoldDuration without the objects of peers that are down.
	OldestRunningHoldDuration time.Duration `json:"oldest_running_tenure_ns,omitzero"`
	// MaxHolderConnectionCount covers only peers without a witness replica.
	MaxHolderConnectionCount int64 `json:"max_holder_connection_count,omitzero"`
}

func (l *Levels) addTotals(other *Levels) {
	l.ObjectCount += other.ObjectCount
	l.OverdueCount += other.OverdueCount
	l.PendingTransferCount += other.PendingTransferCount
	l.GroupsWithoutMajority += other.GroupsWithoutMajority
	l.OldestHoldDuration = max(l.OldestHoldDuration, other.OldestHoldDuration)
	l.OldestRunningHoldDuration = max(l.OldestRunningHoldDuration, other.OldestRunningHoldDuration)
	l.DocumentByteCount += other.DocumentByteCount
	l.ParityByteCount += other.ParityByteCount
	l.UnprotectedCount += other.UnprotectedCount
	l.DegradedStripeCount += other.DegradedStripeCount
	l.ReachablePeerCount += other.ReachablePeerCount
	l.UnreachablePeerCount += other.UnreachablePeerCount
	l.ActivePeerCount += other.ActivePeerCount
	l.EvacuatingPeerCount += other.EvacuatingPeerCount
	l.HeldByteCount += other.HeldByteCount
	l.OutboundOnlyByteCount += other.OutboundOnlyByteCount
	l.CopyCount += other.CopyCount
	l.MaxCopyCount = max(l.MaxCopyCount, other.MaxCopyCount)
	l.ResidentByteCount += other.ResidentByteCount
	l.MaxResidentByteCount = max(l.MaxResidentByteCount, other.MaxResidentByteCount)
	l.ConnectionCount += other.ConnectionCount
	l.MaxConnectionCount = max(l.MaxConnectionCount, other.MaxConnectionCount)
	l.MaxHolderConnectionCount = max(l.MaxHolderConnectionCount, other.MaxHolderConnectionCount)
}

// Verdict classifies the result of one read or write.
type Verdict string

// The verdicts. VerdictWrong and VerdictLost break a promise.
const (
	VerdictAnswered          Verdict = "answered"
	VerdictHolderUnreachable Verdict = "holder_unreachable"
	VerdictNoMajority        Verdict = "no_majority"
	VerdictOtherRefusal      Verdict = "other_refusal"
	VerdictOutcomeUnknown    Verdict = "outcome_unknown"
	VerdictNotSent           Verdict = "not_sent" // The generator had too many operations in flight.
	VerdictWrong             Verdict = "wrong"    // Stale or altered contents, or a false "not found".
	VerdictLost              Verdict = "lost"     // The holder's copy is missing or corrupt.
)

func (v Verdict) isRefusal() bool {
	return v == VerdictHolderUnreachable || v == VerdictNoMajority || v == VerdictOtherRefusal
}

// Operations counts reads or writes.
type Operations struct {
	Counts map[Verdict]uint64 `json:"counts,omitempty"`
	// DeadHolderCount is the part of VerdictHolderUnreachable whose holder was certainly not running.
	DeadHolderCount uint64 `json:"dead_holder_count,omitzero"`
	// Latency covers the answered operations, from their scheduled time.
	Latency protocol.Histogram `json:"latency,omitzero"`
}

func (o *Operations) addCount(verdict Verdict, count uint64) {
	if o.Counts == nil {
		o.Counts = map[Verdict]uint64{}
	}
	o.Counts[verdict] += count
}

func (o *Operations) addTotals(other *Operations) {
	for verdict, count := range other.Counts {
		o.addCount(verdict, count)
	}
	o.DeadHolderCount += other.DeadHolderCount
	o.Latency.Add(other.Latency)
}

func (o *Operations) getTotal() (total uint64) {
	for _, count := range o.Counts {
		total += count
	}
	return total
}
