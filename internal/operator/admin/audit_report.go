package admin

import (
	"custody/internal/protocol"
)

// FindingKind classifies a Finding.
type FindingKind string

// The kinds of finding.
const (
	FindingMissing     FindingKind = "missing"      // The recognized holder replied, and lacks the copy.
	FindingCorrupt     FindingKind = "corrupt"      // The recognized holder reported that the copy fails verification.
	FindingDuplicate   FindingKind = "duplicate"    // A copy that is neither current nor pending outlasted the recheck.
	FindingOverdue     FindingKind = "overdue"      // A reachable holder has kept the object past epoch + 60 s while rotation is on.
	FindingStranded    FindingKind = "stranded"     // The recognized holder did not reply, or its disk failed a read, and parity cannot decode the document, or only once absent peers return.
	FindingLost        FindingKind = "lost"         // The recognized holder was revoked or has left, and parity cannot decode the document.
	FindingUndecided   FindingKind = "undecided"    // The copy's group has no status for it, as during a recovery.
	FindingWrongStripe FindingKind = "wrong_stripe" // The document decodes from its stripe to a wrong digest.
)

// Finding is one copy that an audit reports.
type Finding struct {
	Kind       FindingKind         `json:"kind"`
	Object     protocol.ObjectID   `json:"object_id"`
	Group      protocol.GroupID    `json:"group"`
	Peer       protocol.PeerID     `json:"peer"`
	Transfer   protocol.TransferID `json:"transfer_id"`
	ObjectKind protocol.ObjectKind `json:"object_kind"`
	Name       string              `json:"name,omitempty"` // Empty if the object has no readable record.
}

// AuditReport is the result of an audit or of one shard.
type AuditReport struct {
	CheckedCount       int64 `json:"checked_count"`        // Custody records of documents.
	CheckedCopyCount   int64 `json:"checked_copy_count"`   // Copies of documents found on disks.
	CheckedParityCount int64 `json:"checked_parity_count"` // Custody records of parity objects.
	MissingCount       int64 `json:"missing_count"`
	CorruptCount       int64 `json:"corrupt_count"`
	DuplicateCount     int64 `json:"duplicate_count"`
	OverdueCount       int64 `json:"overdue_count"`
	StrandedCount      int64 `json:"stranded_count"`
	LostCount          int64 `json:"lost_count"`
	DecodableCount     int64 `json:"decodable_count"` // Documents that would be stranded or lost without parity.
	// RebuiltCopyCount counts the former copies of rebuilt documents whose wipe UnsafePeers have not confirmed.
	RebuiltCopyCount     int64              `json:"rebuilt_copy_count"`
	UnsafePeers          []protocol.PeerID  `json:"unsafe_peers,omitempty" table:"-"`
	UndecidedCount       int64              `json:"undecided_count"`
	DecodedCount         int64              `json:"decoded_count"`   // Sampled documents that parity has reproduced.
	UndecodedCount       int64              `json:"undecoded_count"` // Sampled documents for which too few shards have answered.
	WrongStripeCount     int64              `json:"wrong_stripe_count"`
	UnreachablePeerCount int                `json:"unreachable_peer_count"`
	IncompleteGroupCount int                `json:"incomplete_group_count"` // Without a majority, or recovering.
	UnreachablePeers     []protocol.PeerID  `json:"unreachable_peers,omitempty" table:"-"`
	IncompleteGroups     []protocol.GroupID `json:"incomplete_groups,omitempty" table:"-"`
	Findings             []Finding          `json:"findings,omitempty" table:"-"` // At most 1,000 of each kind.
}

// HasViolation reports whether the audit found a lost document or a broken promise.
func (r *AuditReport) HasViolation() bool {
	return r.LostCount+r.MissingCount+r.CorruptCount+r.DuplicateCount+r.OverdueCount+r.WrongStripeCount > 0
}

// IsComplete reports whether every record and every disk of the shard was compared.
// A peer without a recorded document counts too: no group records the spare copy of a handoff's sender.
func (r *AuditReport) IsComplete() bool {
	return r.HasCheckedEveryRecord() && r.UnreachablePeerCount == 0
}

// HasCheckedEveryRecord reports whether every record of the shard, and every disk that answered, was compared.
func (r *AuditReport) HasCheckedEveryRecord() bool {
	return r.StrandedCount+r.UndecidedCount+r.UndecodedCount == 0 && r.IncompleteGroupCount == 0
}
