package witness

import (
	"slices"

	"custody/internal/protocol"
)

// foreignCopies are the copies of one check that belong to another history of the group.
type foreignCopies struct {
	indexes []int
	// provesRollback is false if each may be a label that an earlier release has accepted from a modified client.
	provesRollback bool
	// unrecordedTransfers are not yet in protocol.LedgerSnapshot.ForeignTransfers.
	unrecordedTransfers []protocol.HeldTransfer
	// assumesFork means that a copy outside indexes satisfies recoverystate.State.RequiresForkAssumption.
	assumesFork bool
}

func (f foreignCopies) hasEvidence() bool {
	return len(f.indexes) > 0 || f.provesRollback || f.assumesFork
}

// retainUncomparedCopies withdraws each wipe that requires the survivors of a recovery to have had the copy's origin, and reports whether there was one.
func (c *copyChecker) retainUncomparedCopies(holder protocol.PeerID, origins []protocol.TransferOrigin, copies []protocol.CopyRef, statuses []protocol.CopyStatus) (hasRetained bool) {
	state := c.leader.GetLedger()
	if !state.GetRecovery().HasExtendedMetadata() {
		return false
	}
	byTransfer := map[protocol.TransferID]protocol.TransferOrigin{}
	for _, origin := range origins[:min(len(origins), len(copies))] {
		byTransfer[origin.Transfer] = origin
	}
	for index, ref := range copies {
		if statuses[index] == protocol.CopyStatusObsolete && state.GetRecovery().RequiresForkAssumption(holder, ref, byTransfer[ref.Transfer].GetVersionOrigin(ref.Version)) {
			statuses[index], hasRetained = protocol.CopyStatusUnknown, true
		}
	}
	return hasRetained
}

// findForeignCopies compares each copy's origin with the ledger. For an unrecognized copy it also reads the entry at its transfer's position,
// because an earlier release gives a copy no origin, and a leader that resumes from a snapshot of its memory keeps its protocol.HistoryID.
func (c *copyChecker) findForeignCopies(check waitingCheck, copies []protocol.CopyRef, statuses []protocol.CopyStatus) (foreign foreignCopies) {
	state, groupCount := c.leader.GetLedger(), c.table.GetArchive().GroupCount
	isOriginLost, isPrepared := map[protocol.TransferID]bool{}, map[protocol.TransferID]bool{}
	for _, origin := range check.request.Origins[:min(len(check.request.Origins), len(copies))] {
		if state.GetTimeline().LacksCommand(origin.Command) {
			isOriginLost[origin.Transfer] = true
			isPrepared[origin.Transfer] = origin.TransferHistory != 0 && origin.TransferHistory == state.GetTimeline().GetHistoryID(protocol.Position(origin.Transfer))
		}
	}
	needsEntry := make([]bool, len(copies))
	for index, ref := range copies {
		switch {
		case ref.Object.GetGroup(groupCount) != c.group:
		case isPrepared[ref.Transfer] && state.HasCommittedCopy(check.holder, ref):
			foreign.provesRollback = true // The lost command follows the commit, so this history decides about the copy.
		case isOriginLost[ref.Transfer]:
			foreign.indexes, foreign.provesRollback = append(foreign.indexes, index), true
		case statuses[index] != protocol.CopyStatusObsolete && statuses[index] != protocol.CopyStatusUnknown:
		case state.GetTimeline().IsDivergentTransfer(protocol.HeldTransfer{Holder: check.holder, Transfer: ref.Transfer}):
			foreign.indexes = append(foreign.indexes, index)
		default:
			needsEntry[index] = true
		}
	}
	foreign.indexes = append(foreign.indexes, c.leader.ListUnpreparedCopies(copies, func(index int) bool { return needsEntry[index] })...)
	for _, index := range foreign.indexes {
		if transfer := (protocol.HeldTransfer{Holder: check.holder, Transfer: copies[index].Transfer}); state.GetTimeline().AcceptsDivergentTransfer(transfer) {
			foreign.unrecordedTransfers = append(foreign.unrecordedTransfers, transfer)
		}
	}
	foreign.provesRollback = foreign.provesRollback || slices.ContainsFunc(foreign.indexes, check.isCommitted)
	return foreign
}

// handleForeignCopies requires that a majority has confirmed the ledger in which they were found.
func (c *copyChecker) handleForeignCopies(holder protocol.PeerID, foreign foreignCopies) {
	if foreign.provesRollback && !c.table.IsRevoked(holder) {
		c.leader.DisqualifyGroup(holder)
	}
	if _, isPeer := c.table.GetPeer(holder); (isPeer || c.table.IsRevoked(holder)) && (len(foreign.unrecordedTransfers) > 0 || foreign.assumesFork) {
		command := &protocol.ConfirmWipes{ForeignTransfers: slices.Compact(foreign.unrecordedTransfers), AssumesFork: foreign.assumesFork}
		c.leader.ProposeCommand(protocol.Caller{ID: c.reactor.Self, Role: protocol.RolePeer}, command, maxProposalCount, func(protocol.Message) {})
	}
}

// checkRefusedHandoff examines the copies of an applied request that is no rescue. Its sender has seen them recorded,
// which a holder of an earlier release tells in no other way.
func (c *copyChecker) checkRefusedHandoff(sender protocol.PeerID, request *protocol.PrepareHandoff, result protocol.Message) {
	prepared, isApplied := result.(*protocol.Prepared)
	if !isApplied || request.IsRescue || !slices.Contains(prepared.Codes, protocol.CodeNotHolder) {
		return
	}
	query := &protocol.CheckCopies{Copies: request.Copies}
	for index := range query.Copies {
		query.CommittedIndexes = append(query.CommittedIndexes, index)
	}
	statuses := c.leader.GetLedger().CheckCopies(query.Copies).CopyStatuses
	if foreign := c.findForeignCopies(waitingCheck{holder: sender, request: query}, query.Copies, statuses); len(foreign.indexes) > 0 {
		c.reactor.Defer(func() { c.handleForeignCopies(sender, foreign) })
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
