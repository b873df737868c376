package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// slowEncoderPeriod is how long after a disk timeout a peer declines derivations, so that the leaders of other groups need not meet it too.
	slowEncoderPeriod = time.Minute
	// maxDispersalDelay bounds protocol.StartDerivation.DispersalDelay.
	maxDispersalDelay = 10 * time.Second
)

func (r *Receiver) handleStartDerivation(request reactor.Request, start *protocol.StartDerivation) {
	if int(start.Group) >= r.table.GetArchive().GroupCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "group is %d, expected below %d", start.Group, r.table.GetArchive().GroupCount))
		return
	}
	request.Reply(&protocol.Done{})
	leader := request.Caller.ID
	r.router.SuggestLeader(start.Group, leader)
	var dispersesAt reactor.Instant
	isFromWitness := r.table.Routes.GetGroupConfig(start.Group).HasPeer(leader)
	if isFromWitness && start.DispersalDelay > 0 {
		dispersesAt = r.reactor.GetNow() + min(start.DispersalDelay, maxDispersalDelay)
	}
	if isFromWitness && len(start.Work.Jobs) > 0 {
		r.startDerivation(leader, start, &start.Work, dispersesAt)
		return
	}
	callGroup(r.localPeer, start.Group, &protocol.GetDerivation{Transfer: start.Transfer}, commandTimeout, func(work *protocol.Derivation, err error) {
		if err == nil {
			r.startDerivation(leader, start, work, dispersesAt)
		}
	})
}

func (r *Receiver) startDerivation(leader protocol.PeerID, start *protocol.StartDerivation, work *protocol.Derivation, dispersesAt reactor.Instant) {
	if r.hasReceived(start.Group, start.Transfer) { // The leader may repeat its message.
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
	if refusal == nil && !r.hasDerivationSlot(start.IsAwaited) {
		refusal = protocol.NewError(protocol.CodeOverloaded, "peer %s is running %d derivations", r.reactor.Self, maxDerivationCount)
	}
	if refusal != nil {
		r.reactor.Logger.Info("refusing a derivation", "group", start.Group, "error", refusal)
		r.abortTransfer(start.Group, start.Transfer, func() {})
		return
	}
	stream := newDerivation(r.localPeer, r.streamer, start, work.Jobs)
	r.receiveTransfer(&incomingTransfer{
		load: claimed, group: start.Group, transfer: start.Transfer, purpose: header.Purpose, stream: stream, startedAt: r.reactor.GetNow(), history: work.History,
		dispersesAt: dispersesAt,
	}, header)
}

// scheduleDispersal makes the outputs of a derivation leave at dispersesAt, together with all that are waiting in their group by then.
func (r *Receiver) scheduleDispersal(outputs *batch, dispersesAt reactor.Instant) {
	displaceWaiting := func() {
		if !outputs.hold.awaitsOutputs {
			return
		}
		for _, b := range outputs.group.batches {
			if b.hold.awaitsOutputs {
				r.policy.displaceBatch(b)
			}
		}
		r.scheduler.requestScheduling()
	}
	if outputs.hold.awaitsOutputs = true; dispersesAt > r.reactor.GetNow() {
		r.reactor.RunAfter(dispersesAt-r.reactor.GetNow(), displaceWaiting)
	} else {
		displaceWaiting()
	}
}

// hasDerivationSlot reports whether the peer may start a further derivation. An awaited one competes only with its own kind.
func (r *Receiver) hasDerivationSlot(isAwaited bool) bool {
	runningCount := 0
	for _, incoming := range r.transfers {
		if running, isDerivation := incoming.stream.(*derivation); isDerivation && incoming.isArriving() && (running.isAwaited || !isAwaited) {
			runningCount++
		}
	}
	return runningCount < maxDerivationCount
}

// checkDerivationProgress returns an error if the disk has exceeded the DiskTimeout of probe. The requests to sources have their own timeouts.
func (r *Receiver) checkDerivationProgress(probe *protocol.ProbeTransfer) *protocol.Error {
	for _, incoming := range r.transfers {
		running, isDerivation := incoming.stream.(*derivation)
		if !isDerivation || probe.DiskTimeout <= 0 || incoming.group != probe.Group || incoming.transfer != probe.Transfer {
			continue
		}
		timeout := time.Duration(float64(probe.DiskTimeout) * (1 + float64(incoming.byteCount)/protocol.MaxBatchSize))
		if running.hasDiskWaitExceeded(timeout) {
			r.slowEncoderUntil = r.reactor.GetNow() + slowEncoderPeriod
			return protocol.NewError(protocol.CodeOverloaded, "derivation %d has waited over %s for the disk of peer %s", probe.Transfer, timeout.Round(time.Millisecond), r.reactor.Self)
		}
	}
	return nil
}

// isBehindAsEncoder reports whether a further derivation would wait for the disk or for the outputs of earlier ones.
func (r *Receiver) isBehindAsEncoder() bool {
	return r.reactor.GetNow() < r.slowEncoderUntil || r.countUndispersedBytes() > protocol.MaxBatchSize
}

// countUndispersedBytes returns the size of the parity that the peer has computed or is computing. A further output would leave behind it.
func (r *Receiver) countUndispersedBytes() (byteCount int64) {
	for _, incoming := range r.transfers {
		if incoming.purpose == protocol.PurposeDerivation && incoming.isArriving() {
			byteCount += incoming.byteCount
		}
	}
	displaced := slices.DeleteFunc(slices.Clone(r.inventory.batches), func(b *batch) bool { return !b.hold.isDisplaced && !b.hold.awaitsOutputs })
	for _, held := range listCopies(displaced, func(held *heldCopy) bool { return held.label.IsOnEncoder() }) {
		byteCount += held.label.Size
	}
	return byteCount
}
