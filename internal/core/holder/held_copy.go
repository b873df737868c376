package holder

import (
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// copyPhase is what the holder does with a copy. Only the last two phases follow from proof.
type copyPhase uint8

const (
	phaseUnconfirmed copyPhase = iota // Waiting for a copy status.
	phaseQuarantined                  // The group keeps the copy although it is not the current one, and no rescue is due or possible.
	phaseCurrent                      // Ready for a handoff.
	phaseSending                      // Part of a running handoff.
	phaseWiping                       // Obsolete, and the wipe is not yet durable.
	phaseWiped
)

// copyCondition is what the holder knows about the bytes of a copy. Damage advances through the values in order.
// A successful read returns the copy to conditionIntact, and a recovery of its group to at most conditionDamaged.
type copyCondition uint8

const (
	conditionIntact    copyCondition = iota
	conditionSuspected               // One read has failed. The cause may be transient or the receiver's, so the group is not told.
	conditionDamaged                 // A second read has failed, or the label is absent.
	conditionReported                // The group has answered a ReportDamage, but the copy is not the current one.
	conditionRecorded                // The group has marked the copy's record.
)

// heldCopy is one copy that is, or should be, on the disk. A copy that is not intact is neither current nor sending.
type heldCopy struct {
	label     protocol.Label
	batch     *batch
	phase     copyPhase // Only setPhase changes it.
	condition copyCondition

	damage protocol.Code // CodeMissing or CodeCorrupt, unless the copy is intact.
	// status is the group's last answer, and initially pending. It is also spare if the record marks an intact copy as damaged.
	status          protocol.CopyStatus
	isAbsent        bool                  // The group lists the copy on this peer, but the disk has no label for it.
	classCollection protocol.CollectionID // That of its protocol.BatchClass.
	wasCurrent      bool                  // This process has seen the group record the copy.
	isForeign       bool                  // A reply had the copy among its ForeignIndexes.
	// isRetained marks parity that its group has refused to release, because a document depends on it. It then moves as a document.
	isRetained bool
	// isDecodable marks a damaged copy that its group can rebuild, according to the last answer in which it was current.
	isDecodable bool

	verifiedUntil reactor.Instant // Until then a read from the device counts as proof that the copy is intact.
	sentAt        reactor.Instant // When the last byte of the latest stream left, or zero.
}

// setPhase keeps the batch's totals of current copies exact.
func (c *heldCopy) setPhase(phase copyPhase) {
	if c.phase == phaseCurrent {
		c.batch.currentCount, c.batch.currentSize = c.batch.currentCount-1, c.batch.currentSize-c.label.Size
	}
	c.phase = phase
	if phase == phaseCurrent {
		c.wasCurrent = true
		c.batch.currentCount, c.batch.currentSize = c.batch.currentCount+1, c.batch.currentSize+c.label.Size
	}
}

func (c *heldCopy) isParity() bool { return c.label.Object.IsParity() }

func (c *heldCopy) isObsolete() bool { return c.phase >= phaseWiping }

// The following predicates are false for an obsolete copy, whose bytes no longer matter.

func (c *heldCopy) isIntact() bool     { return !c.isObsolete() && c.condition == conditionIntact }
func (c *heldCopy) isDamaged() bool    { return !c.isObsolete() && c.condition != conditionIntact }
func (c *heldCopy) isSuspected() bool  { return !c.isObsolete() && c.condition == conditionSuspected }
func (c *heldCopy) isUnreadable() bool { return c.isDamaged() && !c.isAbsent }
func (c *heldCopy) isLost() bool       { return c.isDamaged() && c.isAbsent }
func (c *heldCopy) isUndecided() bool  { return c.isIntact() && c.phase <= phaseQuarantined }
func (c *heldCopy) isMovable() bool    { return c.phase == phaseCurrent || c.phase == phaseSending }

func filterCopies(copies []*heldCopy, isIncluded func(*heldCopy) bool) []*heldCopy {
	return slices.DeleteFunc(slices.Clone(copies), func(held *heldCopy) bool { return !isIncluded(held) })
}

func getRefs(copies []*heldCopy) []protocol.CopyRef {
	refs := make([]protocol.CopyRef, len(copies))
	for index, held := range copies {
		refs[index] = held.label.GetRef()
	}
	return refs
}

// getBatches returns the distinct batches of copies that are grouped by batch.
func getBatches(copies []*heldCopy) (batches []*batch) {
	for _, held := range copies {
		if len(batches) == 0 || batches[len(batches)-1] != held.batch {
			batches = append(batches, held.batch)
		}
	}
	return batches
}

func getOrigins(copies []*heldCopy) (origins []protocol.TransferOrigin) {
	for _, b := range getBatches(copies) {
		if b.origin.Command.History != 0 {
			origins = append(origins, b.origin)
		}
	}
	return origins
}

// newCommit confirms the digests of copies, which must have been read back from the device.
func newCommit(transfer protocol.TransferID, copies []*heldCopy) *protocol.Commit {
	commit := &protocol.Commit{Transfer: transfer, Objects: make([]protocol.VerifiedObject, len(copies))}
	for index, held := range copies {
		commit.Objects[index] = protocol.VerifiedObject{Object: held.label.Object, Digest: held.label.Digest}
	}
	return commit
}
