package holder

import (
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (r *Receiver) handleStartDerivation(request reactor.Request, start *protocol.StartDerivation) {
	if int(start.Group) >= r.table.GetArchive().GroupCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "group is %d, expected below %d", start.Group, r.table.GetArchive().GroupCount))
		return
	}
	request.Reply(&protocol.Done{})
	leader := request.Caller.ID
	r.router.SuggestLeader(start.Group, leader)
	callGroup(r.localPeer, start.Group, &protocol.GetDerivation{Transfer: start.Transfer}, commandTimeout, func(work *protocol.Derivation, err error) {
		if err != nil || r.hasReceived(start.Group, start.Transfer) { // The leader may repeat its hint.
			return
		}
		header := &protocol.StreamHeader{Group: start.Group, Transfer: start.Transfer, Purpose: protocol.PurposeDerivation}
		for _, job := range work.Jobs {
			header.Labels = append(header.Labels, job.Outputs...)
		}
		claimed, refusal := validateLabels(header, r.table.GetArchive().GroupCount)
		if refusal == nil {
			refusal = r.claimCapacity(leader, header, claimed)
		}
		if refusal == nil && !r.hasDerivationSlot() {
			refusal = protocol.NewError(protocol.CodeOverloaded, "peer %s is running %d derivations", r.reactor.Self, maxDerivationCount)
		}
		if refusal != nil {
			r.reactor.Logger.Info("refusing a derivation", "group", start.Group, "error", refusal)
			r.abortTransfer(start.Group, start.Transfer, func() {})
			return
		}
		stream := &derivation{localPeer: r.localPeer, streamer: r.streamer, group: start.Group, transfer: start.Transfer, allJobs: work.Jobs}
		r.receiveTransfer(&incomingTransfer{
			load: claimed, group: start.Group, transfer: start.Transfer, purpose: header.Purpose, stream: stream, startedAt: r.reactor.GetNow(), history: work.History,
		}, header)
	})
}

// hasDerivationSlot reports whether the peer may start a further derivation.
func (r *Receiver) hasDerivationSlot() bool {
	runningCount := 0
	for _, incoming := range r.transfers {
		if incoming.purpose == protocol.PurposeDerivation && incoming.isArriving() {
			runningCount++
		}
	}
	return runningCount < maxDerivationCount
}

// countUndispersedBytes returns the size of the parity that the peer has computed or is computing. A further output would leave behind it.
func (r *Receiver) countUndispersedBytes() (byteCount int64) {
	for _, incoming := range r.transfers {
		if incoming.purpose == protocol.PurposeDerivation && incoming.isArriving() {
			byteCount += incoming.byteCount
		}
	}
	displaced := slices.DeleteFunc(slices.Clone(r.inventory.batches), func(b *batch) bool { return !b.hold.isDisplaced })
	for _, held := range listCopies(displaced, func(held *heldCopy) bool { return held.label.IsOnEncoder() }) {
		byteCount += held.label.Size
	}
	return byteCount
}
