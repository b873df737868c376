package protocol

import "time"

// peerRegistrations uses kinds 130 to 179.
var peerRegistrations = []registration{
	register[GetPeerStatus](130, RoleAdministrator),
	register[PeerStatus](131, noRoles),
	register[ListCopies](132, RolePeer|RoleAdministrator),
	register[CopyPage](133, noRoles),
	register[VerifyCopies](134, readerRoles),
	register[AbsentCopies](135, noRoles),
	register[FindRetiredPeers](45, readerRoles),
	register[RetiredPeers](46, noRoles),
	register[RenewCertificate](136, RoleAdministrator),
	register[GetCertificate](137, RoleAdministrator),
	register[PeerCertificate](138, noRoles),
	register[RejectedObjects](141, noRoles),
}

// GetPeerStatus asks a peer for its PeerStatus.
type GetPeerStatus struct {
	IncludeHistograms bool
	AbsentPeers       []PeerID // See PeerStatus.ObservedAbsenceStarts.
}

// PeerStatus is a peer's report about itself. Cumulative fields count from StartedAt.
type PeerStatus struct {
	Record            PeerRecord
	IsEvacuating      bool // Evacuating for any reason, including an alert or a drain.
	IsEmpty           bool // The disk has no copy and no custody log.
	StartedAt         Timestamp
	CertificateExpiry Timestamp
	Holder            HolderCounters
	Witness           WitnessCounters
	Process           ProcessCounters
	HoldDuration      Histogram // Cumulative, per object handed off: how long the peer held it.
	// Overlap is cumulative, per object handed off: the time from the last byte sent until the
	// local wipe was durable. It is an upper bound of the time for which two readable copies existed.
	Overlap Histogram
	// RefusalReason is RefusalNone while the peer accepts transfers.
	RefusalReason RefusalReason
	StateSince    Timestamp // When the volunteer set Record.State. Zero is unknown.
	Time          Timestamp // The peer's clock. Zero is unknown.
	// ObservedAbsenceStarts has, for each of GetPeerStatus.AbsentPeers, the time since which this peer has listed it as absent, or zero if it does not.
	ObservedAbsenceStarts []Timestamp
}

// IsEvacuated reports whether the disk is empty, and stays so because the peer accepts nothing.
func (s *PeerStatus) IsEvacuated() bool { return s.IsEvacuating && s.IsEmpty }

// HolderCounters describes a peer's copies and transfers.
type HolderCounters struct {
	CopyCount          int
	ByteCount          int64
	AvailableByteCount int64 // Within the quota and the file system.
	UnconfirmedCount   int   // Copies on which the witnesses have not yet given a copy status.
	DamagedCount       int
	ActiveHandoffCount int
	BlockedGroupCount  int // Groups with copies here that do not answer.
	LacksReceiver      bool
	UploadRate         int64 // Bytes per second, as are the next two fields. Zero is unknown.
	DownloadRate       int64
	HandoffPace        int64 // Zero is unlimited.
	OldestHoldDuration time.Duration
	SentCount          uint64 // Cumulative, as are all following fields.
	ReceivedCount      uint64
	SentByteCount      uint64
	WipedCount         uint64
	FailedHandoffCount uint64
	FailureCounts      []uint64 // In the order of HandoffFailures.
	ReadCount          uint64
	RefusedReadCount   uint64
	UplinkLimit        int64  // The lower of UploadRate and the volunteer's limit.
	ReadByteCount      uint64 // The bodies of ReadCount.
	OverdueCount       int    // Copies past the grace period although their groups answer. It is not cumulative.
	UnreadableCount    int    // Documents outside DamagedCount whose last probe failed with an I/O error. It is not cumulative.
	// BlockedOverdueCount counts the copies past the grace period whose groups do not answer. It is not cumulative.
	BlockedOverdueCount int
	// ParityCount and ParityByteCount are the parts of CopyCount and ByteCount that are parity. The counts of handoffs omit parity.
	ParityCount     int
	ParityByteCount int64
	// SpreadOverdueCount is the part of OverdueCount whose only receivers would make the loss of one peer fatal.
	SpreadOverdueCount int
}

// WitnessCounters describes a peer's witness replicas.
type WitnessCounters struct {
	ReplicaCount     int
	LeaderCount      int
	ElectionCount    uint64 // Cumulative, as are the next two fields.
	ReplacementCount uint64
	RetiredCount     uint64
	// WaitingCount replicas cannot verify their disk after a restart, and wait for the voters AwaitedPeers.
	WaitingCount int
	AwaitedPeers []PeerID
	// UntrustedCount also includes the replicas whose restart check is still running.
	UntrustedCount int
	// DisqualifiedCount replicas may have lost writes, and never vote again.
	DisqualifiedCount int
}

// ProcessCounters describes a peer's use of its machine. A value that the platform does not report is zero.
type ProcessCounters struct {
	ResidentByteCount        int64
	ConnectionCount          int
	CPUTime                  time.Duration // User plus system. Cumulative, as are all following fields.
	NetworkSentByteCount     uint64        // Including TLS framing.
	NetworkReceivedByteCount uint64
	DiskWrittenByteCount     uint64         // As the operating system accounts them to the process.
	Usage                    []UsageCounter // Only with GetPeerStatus.IncludeHistograms.
}

// UsageCounter is a cumulative counter of package usage.
type UsageCounter struct {
	Resource string
	Cause    string
	Count    uint64
}

// ListCopies asks for a CopyPage of the copies on a peer's disk, ordered by object ID and thus by group.
// A peer may ask only about one rebuilt group of which it is a witness.
type ListCopies struct {
	After CopyRef // Zero, or Next of the previous page.
	// Groups, unless empty, restricts the listing. It must be in ascending order.
	Groups []GroupID
	// Fences are the routes of recovering groups. Before it lists, the peer saves them, and so stops
	// accepting the copy statuses of earlier generations. It omits their copies whose wipe has begun.
	Fences []GroupConfig
}

// ListedCopy is a copy whose key is on a peer's disk.
type ListedCopy struct {
	Label    Label
	HasBytes bool
	// HasReadError means that an I/O error, which may be transient, hides whether the bytes are there. HasBytes is then false.
	HasReadError bool
	Origin       HistoryPoint // From TransferOrigin.GetVersionOrigin.
}

// CopyPage is the reply to ListCopies. It holds at most MaxCopyRefCount copies.
type CopyPage struct {
	Copies  []ListedCopy
	HasMore bool
	Next    CopyRef
	// SupersededGroups are those of which the peer knows a later generation than that of their fence.
	SupersededGroups []GroupID
	// HasUnsavedFences means that the peer cannot write, so a restart could make it forget the fences.
	HasUnsavedFences bool
	// HasDamagedLabels means that the disk may have further copies, which the volunteer has not given up.
	HasDamagedLabels bool
	// UnmergedGroups are those of which the peer still has a ledger from before the generation of their fence.
	UnmergedGroups []GroupID
}

// VerifyCopies asks which of at most MaxCopyRefCount copies are absent from a peer's disk.
// The copies may belong to any groups. The reply is AbsentCopies, or an Error if a read fails.
type VerifyCopies struct {
	Copies []CopyRef
}

// AbsentCopies lists the requested copies whose key or bytes are not on the disk.
type AbsentCopies struct {
	Copies  []CopyRef
	Corrupt []CopyRef // Those of Copies whose bytes fail verification.
	Overdue []CopyRef // The other requested copies that the peer's running process has held for too long.
}

// GetCertificate asks a peer for its PeerCertificate, whose public key the administrator certifies again.
type GetCertificate struct{}

// PeerCertificate is the reply to GetCertificate.
type PeerCertificate struct {
	Certificate []byte // PEM text.
}

// RenewCertificate replaces a peer's certificate by one of the same authority for the same ID, role and key.
// The reply is Done once the certificate is durable and in use.
type RenewCertificate struct {
	Certificate []byte // PEM text.
}

// RejectedObjects precedes the final reply to a StreamHeader if objects failed their digest check.
type RejectedObjects struct {
	Indexes []int // Into StreamHeader.Labels.
}
