package witness

import (
	"slices"

	"custody/internal/protocol"
)

// A receiver stores a copy only after the entry that prepares its transfer has committed. A copy that the committed log
// has not prepared, or whose commit the log lacks, is therefore divergent: every voter that had that entry has lost it.
// The messages and the user docs call such a copy foreign.

// rollbackEvidence is what one check shows about another history of the group.
type rollbackEvidence struct {
	divergentIndexes []int // Sorted.
	// provesRollback is false if each divergent copy may be a label that an earlier release has accepted from a modified client.
	provesRollback bool
	// unrecordedTransfers are not yet in protocol.LedgerSnapshot.ForeignTransfers.
	unrecordedTransfers []protocol.HeldTransfer
	// undisputedObjects are not yet in protocol.LedgerSnapshot.Disputes, and have a divergent copy of a version that the ledger does not list.
	undisputedObjects []protocol.ObjectID
	// assumesFork means that a copy was kept for retention.ReasonUncompared.
	assumesFork bool
}

func (e rollbackEvidence) isEmpty() bool {
	return len(e.divergentIndexes) == 0 && !e.provesRollback && !e.assumesFork
}

type originsByTransfer map[protocol.TransferID]protocol.TransferOrigin

// indexOrigins ignores the origins beyond the number of copies, and the refused objects beyond the size of a transfer, which bounds the work of a check.
func indexOrigins(request *protocol.CheckCopies) originsByTransfer {
	origins := originsByTransfer{}
	for _, origin := range request.Origins[:min(len(request.Origins), len(request.Copies))] {
		origin.RefusedObjects = origin.RefusedObjects[:min(len(origin.RefusedObjects), protocol.MaxBatchCount)]
		origins[origin.Transfer] = origin
	}
	return origins
}

// findDivergentCopies compares each copy's origin with the ledger. For an unrecognized copy it also reads the entry at its transfer's position,
// because a label of an earlier release has no origin, and a leader that resumes from a snapshot of its memory keeps its protocol.TimelineID.
func (c *copyChecker) findDivergentCopies(check waitingCheck, copies []protocol.CopyRef, statuses []protocol.CopyStatus, origins originsByTransfer) (evidence rollbackEvidence) {
	state, groupCount := c.leader.GetLedger(), c.table.GetArchive().GroupCount
	var divergent []int
	needsEntry := make([]bool, len(copies))
	for index, ref := range copies {
		origin := origins[ref.Transfer]
		switch {
		case ref.Object.GetGroup(groupCount) != c.group:
		case ref.Object.IsParity(): // Its loss undoes no acknowledged write, and its stripe can be filled again.
		case state.GetTimeline().LacksCommand(origin.Command):
			evidence.provesRollback = true
			// If the ledger has prepared and committed the copy, the lost command follows that commit, and this history decides about the copy.
			isPrepared := origin.TransferHistory != 0 && origin.TransferHistory == state.GetTimeline().GetTimelineID(protocol.Position(ref.Transfer))
			if !isPrepared || !state.HasCommittedCopy(check.holder, ref) {
				divergent = append(divergent, index)
			}
		case statuses[index] != protocol.CopyStatusObsolete && statuses[index] != protocol.CopyStatusUnknown:
		case state.GetTimeline().IsDivergentTransfer(protocol.HeldTransfer{Holder: check.holder, Transfer: ref.Transfer}):
			divergent = append(divergent, index)
		default:
			needsEntry[index] = true
		}
	}
	divergent = append(divergent, c.leader.ListUnpreparedCopies(copies, func(index int) bool { return needsEntry[index] })...)
	slices.Sort(divergent)
	for _, index := range divergent {
		if transfer := (protocol.HeldTransfer{Holder: check.holder, Transfer: copies[index].Transfer}); state.GetTimeline().AcceptsDivergentTransfer(transfer) {
			evidence.unrecordedTransfers = append(evidence.unrecordedTransfers, transfer)
		}
		// A lost handoff needs no dispute, because a rescue or the next handoff of its version ends it.
		if _, holder := state.FindListedCopy(copies[index].Object, copies[index].Version); holder == 0 && state.GetDisputes().AcceptsObject(copies[index].Object) {
			evidence.undisputedObjects = append(evidence.undisputedObjects, copies[index].Object)
		}
		if _, wasRecorded := slices.BinarySearch(check.request.CommittedIndexes, index); wasRecorded {
			evidence.provesRollback = true
		}
	}
	evidence.divergentIndexes = divergent
	return evidence
}

// recordRollback requires that a majority has confirmed the ledger in which the evidence was found.
// The holder repeats its check while it has such a copy, which repeats any command that is lost or refused.
func (c *copyChecker) recordRollback(holder protocol.PeerID, evidence rollbackEvidence) {
	_, isPeer := c.table.Peers.GetPeer(holder)
	isRevoked := c.table.Orders.IsRevoked(holder)
	if evidence.provesRollback && !isRevoked {
		c.leader.DisqualifyGroup(holder)
	}
	if (isPeer || isRevoked) && (len(evidence.unrecordedTransfers) > 0 || evidence.assumesFork) {
		c.proposeOwnCommand(&protocol.DeclareFork{ForeignTransfers: slices.Compact(evidence.unrecordedTransfers), AssumesFork: evidence.assumesFork})
	}
	if isPeer && !isRevoked && len(evidence.undisputedObjects) > 0 {
		c.proposeOwnCommand(&protocol.AddDisputes{Holder: holder, Objects: evidence.undisputedObjects})
	}
}

// addCommitPoint returns the reply to the Commit that was just applied.
func (c *copyChecker) addCommitPoint(result protocol.Message) protocol.Message {
	stored, isApplied := result.(*protocol.Outcome)
	if !isApplied {
		return result
	}
	outcome := *stored
	outcome.Commit = c.leader.GetLedger().GetTimeline().GetLastCommand()
	return &outcome
}

// listCodeIndexes returns protocol.CheckedTransfer.CodeIndexes. They are valid only if Ledger.CheckStream accepts query.
func (c *copyChecker) listCodeIndexes(query *protocol.CheckTransfer) (codeIndexes []int) {
	pending := c.leader.GetLedger().GetTransfers().FindTransfer(query.Transfer)
	if pending == nil || len(query.StoreLabels) == 0 {
		return nil
	}
	indexByObject := make(map[protocol.ObjectID]int, len(pending.Objects))
	for index, object := range pending.Objects {
		indexByObject[object] = index
	}
	for _, label := range query.StoreLabels {
		codeIndexes = append(codeIndexes, indexByObject[label.Object])
	}
	return codeIndexes
}
