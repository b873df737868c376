package admin

import (
	"time"

	"custody/internal/access/identity"
	"custody/internal/base/health"
	"custody/internal/protocol"
)

// Survey is the result of asking every group and every peer once.
type Survey struct {
	Status    Status
	Groups    []Group // Indexed by group ID.
	Peers     []Peer  // In ID order.
	Transfers []Transfer
	// MarkerEpochs is needed to tell the handoffs of documents from those of bucket markers.
	MarkerEpochs MarkerEpochs

	needsFinalize      bool // The archive's target is below protocol.NewestFormat.
	witnessCount       int
	absences           absenceCounts
	profileCertificate identity.Description
	isRevoked          func(protocol.PeerID) bool // For IDs that are not in Peers.
}

// Status holds the totals of an archive. Object counts omit the groups without a majority.
type Status struct {
	Verdict          health.Verdict `json:"verdict" table:"-"`
	IsPartial        bool           `json:"is_partial"` // A group is recovering or has no majority, so object counts are lower bounds.
	ObjectCount      int64          `json:"object_count"`
	ChunkCount       int64          `json:"chunk_count"` // Of large documents and uploads. Every count but ObjectCount and UnprotectedCount takes each for a document.
	ByteCount        int64          `json:"byte_count" table:"size"`
	HandoffCount     uint64         `json:"handoff_count"` // Cumulative, per object. It includes bucket markers.
	HandoffByteCount uint64         `json:"handoff_byte_count" table:"size"`
	OverdueCount     int64          `json:"overdue_count"`     // Past epoch + 60 s, whatever the cause.
	StrandedCount    int64          `json:"stranded_count"`    // Neither lost nor decodable, and on a holder that did not reply.
	LostCount        int64          `json:"lost_count"`        // Not decodable, and on a retired holder or recorded as damaged by a group that is not recovering.
	DecodableCount   int64          `json:"decodable_count"`   // They would be stranded or lost, but parity serves their reads.
	UnprotectedCount int64          `json:"unprotected_count"` // One holder's loss could destroy them. Without parity, that is every document.
	WeakCount        int64          `json:"weak_count"`        // The part of UnprotectedCount whose stripe has been complete, but is concentrated or has lost shards.
	UndispersedCount int64          `json:"undispersed_count"` // Protected, but their new parity is still leaving its encoder.
	// ToleratedLossCount is the number of further holders, whichever they are, whose loss leaves every other protected document readable.
	ToleratedLossCount         int                    `json:"tolerated_loss_count"`
	ToleratedFailureCount      int                    `json:"tolerated_failure_count"` // The lowest of any group: further failures of witnesses that stop none.
	StripeCount                int64                  `json:"stripe_count"`
	DegradedStripeCount        int64                  `json:"degraded_stripe_count"` // Due for repair.
	ParityCount                int64                  `json:"parity_count"`          // No other count of objects, bytes or handoffs includes parity.
	ParityByteCount            int64                  `json:"parity_byte_count" table:"size"`
	RebuiltCount               uint64                 `json:"rebuilt_count"` // Of documents. Cumulative.
	DamagedCount               int64                  `json:"damaged_count"`
	PendingTransferCount       int64                  `json:"pending_transfer_count"`
	UnconfirmedWipeCount       int64                  `json:"unconfirmed_wipe_count"`
	LongestHoldDurationSeconds float64                `json:"longest_tenure_seconds"`
	GroupCount                 int                    `json:"group_count"`
	GroupsWithoutMajority      int                    `json:"groups_without_majority"`
	DegradedGroupCount         int                    `json:"degraded_group_count"` // See Group.IsDegraded.
	RecoveringGroupCount       int                    `json:"recovering_group_count"`
	PeerCount                  int                    `json:"peer_count"` // Neither left nor revoked, as are the next three counts.
	UnreachablePeerCount       int                    `json:"unreachable_peer_count"`
	UnpolledPeerCount          int                    `json:"unpolled_peer_count"` // Not asked, so neither unreachable nor holders of stranded objects.
	EvacuatingPeerCount        int                    `json:"fleeing_peer_count"`
	DangerPeerCount            int                    `json:"danger_peer_count"`      // See Peer.HasReportedDanger.
	ExpiredPeerCount           int                    `json:"expired_peer_count"`     // Absent for so long that their addresses have expired, and without objects. Nothing else counts or lists them.
	ShortestEpochSeconds       int64                  `json:"shortest_epoch_seconds"` // That the uplinks can carry. Zero is unknown.
	FormatVersion              protocol.FormatVersion `json:"format_version"`         // The archive's target, to which its groups rise.
	Settings                                          // In effect at Time.
	Time                       time.Time              `json:"time"`
	Warnings                   []string               `json:"warnings,omitempty" table:"-"`
}

// UsesParity reports whether the archive is meant to protect its documents.
func (s *Status) UsesParity() bool {
	return s.Parity == ParityOn && s.FormatVersion >= protocol.FormatVersioned
}

// HasProtectedDocument reports whether ToleratedLossCount describes any document.
func (s *Status) HasProtectedDocument() bool {
	return s.UsesParity() && s.UnprotectedCount-s.WeakCount+s.UndispersedCount < s.ObjectCount
}

// Group describes one witness group. Without a majority, only ID, Witnesses and Outage are set.
type Group struct {
	ID                         protocol.GroupID       `json:"id"`
	Leader                     *protocol.PeerID       `json:"leader"`
	HasMajority                bool                   `json:"has_majority"`
	ReachableVoterCount        int                    `json:"reachable_voter_count"`
	ToleratedFailureCount      int                    `json:"tolerated_failure_count" table:"-"` // Further failures of witnesses that it is sure to survive.
	IsDegraded                 bool                   `json:"is_degraded"`                       // It has a majority, but would survive fewer failures than a full group.
	Outage                     *Outage                `json:"outage,omitempty" table:"-"`        // Set only in a Survey.
	IsRecovering               bool                   `json:"is_recovering"`
	Generation                 protocol.Generation    `json:"generation" table:"-"`
	FormatVersion              protocol.FormatVersion `json:"format_version" table:"-"`
	Term                       uint64                 `json:"term" table:"-"`
	ObjectCount                int64                  `json:"object_count"`
	OverdueCount               int64                  `json:"overdue_count"`
	PendingTransferCount       int64                  `json:"pending_transfer_count" table:"-"`
	LongestHoldDurationSeconds float64                `json:"longest_tenure_seconds" table:"-"`
	Witnesses                  []protocol.PeerID      `json:"witnesses"` // The voters.
	Learners                   []protocol.PeerID      `json:"learners,omitempty" table:"-"`

	leaderTime         protocol.Timestamp
	disputeHolders     []protocol.PeerID
	hasKeptCopy        bool
	lacksSourceReplica bool
	orphanedChunkCount int64
	parity             protocol.ParityStatus
}

// Outage tells what would restore the majority of a group.
type Outage struct {
	UnreachableWitnesses []protocol.PeerID `json:"unreachable_witnesses"` // Without the retired ones.
	RequiredCount        int               `json:"required_count"`        // How many of them must return, at least.
	IsPermanent          bool              `json:"is_permanent"`          // Too few can return, so only a recovery helps.
}

// PeerState combines a peer's own announcement, the administrator's orders, and reachability.
type PeerState string

// The states of a peer. The last one that applies is reported.
const (
	StateActive      PeerState = "active"
	StateUnreachable PeerState = "unreachable"
	StateAbsent      PeerState = "absent"  // The other peers cannot reach it either, and give it no work.
	StateDanger      PeerState = "danger"  // By its own report or by an alert.
	StateLeaving     PeerState = "leaving" // By its own decision or by a drain order.
	StateLeft        PeerState = "left"
	StateRevoked     PeerState = "revoked"
)

// ReasonOutdated is the Peer.Reason of a peer that is below the archive's format version, or whose build is too old to run beside this one.
const ReasonOutdated protocol.RefusalReason = "outdated"

// IsRetired reports whether the peer is no longer part of the archive.
func (s PeerState) IsRetired() bool { return s == StateLeft || s == StateRevoked }

// IsEvacuating reports whether the peer has to give up its objects and replicas.
func (s PeerState) IsEvacuating() bool { return s == StateDanger || s == StateLeaving }

// Peer describes one peer. Its object counts come from the custody records, so they are known even if it is unreachable.
type Peer struct {
	ID                protocol.PeerID        `json:"id"`
	Address           string                 `json:"address"`
	Domain            string                 `json:"domain"`
	State             PeerState              `json:"state"`
	IsReachable       bool                   `json:"is_reachable"`
	IsDialable        bool                   `json:"is_dialable"`
	IsAccepting       bool                   `json:"is_accepting"`
	Reason            protocol.RefusalReason `json:"reason"` // Why it accepts nothing: its own report, or else its State.
	AbsentSince       time.Time              `json:"absent_since,omitzero" table:"-"`
	HasReportedDanger bool                   `json:"has_reported_danger" table:"-"`   // Its volunteer did, as opposed to an alert.
	DangerSince       time.Time              `json:"danger_since,omitzero" table:"-"` // Of that report. Known only if the peer answers.
	IsAlerted         bool                   `json:"is_alerted" table:"-"`
	IsEmpty           bool                   `json:"is_empty" table:"-"` // It replied that its disk has no copy and no custody log.
	ObjectCount       int64                  `json:"object_count"`
	ByteCount         int64                  `json:"byte_count" table:"size"`
	OverdueCount      int64                  `json:"overdue_count" table:"-"`
	DamagedCount      int64                  `json:"damaged_count" table:"-"`
	StrandedCount     int64                  `json:"stranded_count" table:"-"`
	LostCount         int64                  `json:"lost_count" table:"-"`
	DecodableCount    int64                  `json:"decodable_count" table:"-"`
	ParityCount       int64                  `json:"parity_count"`
	ParityByteCount   int64                  `json:"parity_byte_count" table:"-"`
	// RebuiltCopyCount counts the documents that were rebuilt elsewhere, and whose former copies may still be on its disk.
	RebuiltCopyCount  int64                  `json:"rebuilt_copy_count" table:"-"`
	ReplicaCount      int                    `json:"seat_count"`
	SoftwareVersion   string                 `json:"software_version"`
	FormatVersion     protocol.FormatVersion `json:"format_version" table:"-"` // The newest that it supports.
	CertificateExpiry time.Time              `json:"certificate_expiry,omitzero" table:"-"`
	// UplinkBitsPerSecond is the measured goodput, at most --max-upload. Until the link has limited the peer it is the highest rate seen, or 0.
	UplinkBitsPerSecond int64 `json:"uplink_bits_per_second"`

	reportBasis           ReportBasis
	name                  string // From the local register. Set only for a peer in danger.
	uptime                time.Duration
	unreadableCount       int64  // As in protocol.HolderCounters.
	hasExpiredCertificate bool   // The peer has presented one.
	deniesOverdue         bool   // See Settings.deniesOverdue.
	minOverdueCount       int64  // See Settings.countAdmittedOverdue.
	blockedOverdueCount   int64  // See Settings.countBlockedOverdue.
	spreadOverdueCount    int64  // As in protocol.HolderCounters.
	reportedCopyCount     int64  // Of documents.
	sentCount             uint64 // Copies handed off during uptime.
	isReportOutdated      bool   // It has reported an empty disk, but may have accepted objects since.
	isUnpolled            bool
	reportedReplicaCount  int // Includes the removed replicas that it has not yet deleted, which still send polls.
	isUplinkMeasured      bool
	availableByteCount    int64
	restingByteCount      int64 // As in protocol.HolderLoad.
}

// ReportBasis identifies the period in which a peer's report about itself was made. An evacuating
// peer can return to service only by changing its record, or through an order that clears an alert.
type ReportBasis struct {
	peer                      protocol.PeerID
	revision, alertClearCount uint64
}

// GetReportBasis returns the argument with which IsReportCurrent evaluates IsEmpty.
func (p *Peer) GetReportBasis() ReportBasis { return p.reportBasis }

// GetMovableOverdueCount returns the number of overdue documents that are not damaged.
func (p *Peer) GetMovableOverdueCount() int64 { return max(p.OverdueCount-p.DamagedCount, 0) }

// Transfer describes a pending handoff, store or derivation.
type Transfer struct {
	Group        protocol.GroupID    `json:"group"`
	ID           protocol.TransferID `json:"transfer_id"`
	IsStore      bool                `json:"is_store"`
	IsDerivation bool                `json:"is_derivation"`   // The receiver computes parity, or rebuilds documents.
	Sender       protocol.PeerID     `json:"sender,omitzero"` // Zero for a derivation.
	Receiver     protocol.PeerID     `json:"receiver"`
	ObjectCount  int                 `json:"object_count"`
	PreparedAt   time.Time           `json:"prepared_at"`
}
