// Package retention decides whether a copy is kept, rescued or wiped. It is pure, and has no state.
//
// The ledger gives a copy a first status from its own state. That status can be wrong after a rollback, and it ignores the
// condition of the disks. Two parties therefore call DecideCopyAction, each with the facts that it knows: the leader
// when it answers a check, and the holder when it receives that answer. A copy is wiped only if both decide ActionWipe.
//
// Invariants, which the tests assert for every combination of facts:
//
//  1. Only CopyStatusObsolete leads to ActionWipe, and only if a majority has confirmed the ledger.
//  2. A copy that may have committed in lost entries, or whose listed copy is in doubt, is wiped only on proof of another copy.
//  3. No fact changes the action for a copy whose transfer is pending, or that is leaving.
//  4. No fact makes a copy current.
//
// To add a rule, add a field whose zero value has no effect, a Reason, and a case. The tests enumerate each new field.
package retention

import "custody/internal/protocol"

// CopyAction is what a holder does with one copy.
type CopyAction uint8

// Each action has the value of the status by which a leader orders it.
const (
	// ActionWait keeps the copy, and repeats the check.
	ActionWait = CopyAction(protocol.CopyStatusUnknown)
	// ActionEndTransfer keeps the copy, and commits or aborts the transfer that created it.
	ActionEndTransfer = CopyAction(protocol.CopyStatusPending)
	// ActionHold serves and rotates the copy.
	ActionHold = CopyAction(protocol.CopyStatusCurrent)
	// ActionAwaitHandoff is ActionHold for a copy whose handoff is pending.
	ActionAwaitHandoff = CopyAction(protocol.CopyStatusLeaving)
	// ActionWipe destroys the copy.
	ActionWipe = CopyAction(protocol.CopyStatusObsolete)
	// ActionRescue hands the copy off at once, although it is not the recorded one.
	ActionRescue = CopyAction(protocol.CopyStatusSpare)
	// ActionAwaitAdoption is ActionWait until the copy's handoff is due, and then ActionRescue.
	ActionAwaitAdoption = CopyAction(protocol.CopyStatusUnadopted)
	// ActionQuarantine is ActionAwaitAdoption with rare checks, because only the administrator can decide about the copy's version.
	ActionQuarantine = CopyAction(protocol.CopyStatusOrphaned)
)

// GetStatus returns the status by which a leader orders the action.
func (a CopyAction) GetStatus() protocol.CopyStatus { return protocol.CopyStatus(a) }

// Reason names the rule that has decided an action. Some reasons tell the leader which evidence it must obtain or record.
type Reason string

// The reasons.
const (
	ReasonStatus        Reason = "no fact overrides the status"
	ReasonOtherGroup    Reason = "the object belongs to another group"
	ReasonAwaitedLedger Reason = "a survivor's ledger may list the copy"
	ReasonRevokedHolder Reason = "the listed copy is on a revoked peer"
	ReasonDivergent     Reason = "the copy is from entries that the log has lost"
	ReasonUncompared    Reason = "no survivor is known to have had the copy's origin"
	ReasonUnconfirmed   Reason = "no majority has confirmed the ledger"
	ReasonUnverified    Reason = "the holder of the listed copy has not read it"
	ReasonVerified      Reason = "the holder of the listed copy has read it"
	ReasonDamageMark    Reason = "the record marks a readable copy as damaged"
	ReasonUnlistedCopy  Reason = "the copy cannot wait for the listing of a recovery"
)

// CopyFacts describes one copy. A party leaves the facts that it does not know zero.
// The listed copy is the one that the ledger records or keeps for the same version, if there is one.
type CopyFacts struct {
	// Status is that of the ledger for the leader, and that of the leader's reply for the holder.
	Status protocol.CopyStatus

	// Facts that the leader knows.

	IsUnconfirmed  bool // No majority has confirmed the ledger since the check arrived.
	IsInOtherGroup bool // The ledger would take the object for a deleted one.
	AwaitsLedger   bool // The copy precedes a recovery that has not merged the ledger of every survivor.
	IsDivergent    bool // The committed log has not prepared the copy, or has lost its commit.
	IsUncompared   bool // Only missing records make the copy obsolete, and the survivors may lack its origin.
	HasSuccessor   bool // The listed copy has a later transfer.
	// FollowsListedCopy means that the listed copy has an earlier transfer. The ledger has then aborted the handoff that created
	// this copy. A restored ledger can abort a handoff that had committed, and whose sender has wiped the listed copy.
	FollowsListedCopy     bool
	HasFailedWrite        bool // The receiver has failed to write the copy's key. It has sent no Commit, so no ledger has lost one.
	IsListedHolderRevoked bool
	IsListedDiskFaulty    bool // The holder of the listed copy has announced a fault of its disk.
	// IsFormerCopy means that the document may have been rebuilt without this holder. Its other holders may have been lost since, unnoticed.
	// Verified shards that decode it then count as IsListedCopyVerified.
	IsFormerCopy          bool
	IsListedCopyVerified  bool // That holder has just read the listed copy from its device.
	IsVerificationOverdue bool // That holder has been asked to do so for too long.

	// Facts that both know.

	// IsEvacuating is set by the leader only for a former copy whose rescue the ledger would admit.
	IsEvacuating bool

	// Facts that the holder knows.

	IsMarkedDamaged bool // The record says that the copy is missing or corrupt.
	IsDamaged       bool // The holder has failed to read the copy.
	IsAbsent        bool // The group has named the copy, but the disk has no label for it.
	IsInherited     bool // The version precedes a recovery.
	IsRevoked       bool
}

// DecideCopyAction is the only decision of a wipe, apart from the volunteer's order to discard damaged copies.
func DecideCopyAction(facts CopyFacts) (CopyAction, Reason) {
	switch {
	case facts.IsInOtherGroup:
		return ActionWait, ReasonOtherGroup
	case facts.Status == protocol.CopyStatusObsolete:
		return decideObsoleteCopy(facts)
	case facts.Status == protocol.CopyStatusCurrent && facts.IsMarkedDamaged && !facts.IsDamaged:
		// The disk may have recovered, and the digest check of a handoff removes the mark.
		return ActionRescue, ReasonDamageMark
	case facts.Status == protocol.CopyStatusUnknown && facts.IsInherited && (facts.IsAbsent || facts.IsEvacuating && !facts.IsRevoked):
		// No listing will offer an absent copy, and an evacuation must not wait for one. A salvage offers a revoked peer's copies.
		return ActionQuarantine, ReasonUnlistedCopy
	default:
		return CopyAction(facts.Status), ReasonStatus
	}
}

// decideObsoleteCopy returns the first objection to a wipe. The objections that no verification can remove come first.
func decideObsoleteCopy(facts CopyFacts) (CopyAction, Reason) {
	mayHaveCommitted := facts.FollowsListedCopy && !facts.HasFailedWrite
	switch {
	case facts.AwaitsLedger:
		return ActionWait, ReasonAwaitedLedger
	case facts.IsListedHolderRevoked:
		// That holder may never report anything, so this may be the last copy that the archive can reach.
		return ActionRescue, ReasonRevokedHolder
	case facts.IsDivergent && !facts.HasSuccessor:
		// A successor follows the rollback, so its copy exists. A rescue of the divergent copy leads to one.
		return ActionWait, ReasonDivergent
	case facts.IsUncompared:
		return ActionWait, ReasonUncompared
	case facts.IsUnconfirmed:
		// A stale ledger may lack the damage that makes this copy the last intact one.
		return ActionWait, ReasonUnconfirmed
	case !mayHaveCommitted && !facts.IsListedDiskFaulty && !facts.IsFormerCopy:
		return ActionWipe, ReasonStatus
	case facts.IsListedCopyVerified:
		return ActionWipe, ReasonVerified
	case facts.IsVerificationOverdue && (mayHaveCommitted || facts.IsFormerCopy && facts.IsEvacuating):
		// The rescue creates a successor, so the absent holder of the listed copy keeps no other peer from becoming empty.
		return ActionRescue, ReasonUnverified
	default:
		return ActionWait, ReasonUnverified
	}
}
