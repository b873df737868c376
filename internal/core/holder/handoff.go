package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// handoff is the sender's side of one transfer.
type handoff struct {
	group    *group
	purpose  protocol.Purpose
	copies   []*heldCopy // Grouped by batch.
	size     int64
	deadline reactor.Instant
	receiver protocol.PeerID
	isRescue bool // The copies are not the recognized ones.

	isAwaitingCopyStatuses bool
}

// startHandoff hands off the current copies of head, and those of other batches that fit.
func (h *Holder) startHandoff(head *batch) {
	now, hints := h.reactor.GetNow(), head.group.hints
	outgoing := &handoff{group: head.group, purpose: protocol.PurposeRotation, deadline: head.deadline}
	if h.isEvacuating() {
		outgoing.purpose, outgoing.deadline = protocol.PurposeEvacuation, now
	} else if now-head.deadline > h.scheduler.epoch/2 {
		outgoing.purpose = protocol.PurposeBacklog
	}
	outgoing.copies, outgoing.size = selectCopies(head, hints.BatchLimit, now)
	h.runHandoff(outgoing, hints)
}

// runHandoff reserves a slot, and runs the steps offer, prepare and stream in turn.
func (h *Holder) runHandoff(outgoing *handoff, hints *protocol.PlacementHints) {
	for _, held := range outgoing.copies {
		held.setState(stateSending)
	}
	h.scheduler.handoffCount++
	h.scheduler.handoffBytes += outgoing.size
	h.requestScheduling()
	h.findReceiver(outgoing, hints, func(receiver protocol.PeerID) {
		if h.counters.LacksReceiver = receiver == 0; receiver == 0 {
			h.finishHandoff(outgoing, stateCurrent, false)
			return
		}
		outgoing.receiver = receiver
		h.prepareHandoff(outgoing)
	})
}

// prepareHandoff opens the transfer at the group. No byte leaves before a majority has recorded it.
func (h *Holder) prepareHandoff(outgoing *handoff) {
	self, _ := h.table.GetPeer(h.reactor.Self)
	h.lastAttempt++
	command := &protocol.PrepareHandoff{
		Attempt: protocol.Attempt{Boot: self.Revision, Number: h.lastAttempt}, Receiver: outgoing.receiver, Copies: getRefs(outgoing.copies),
		IsRescue: outgoing.isRescue,
	}
	routing.Call(h.router, outgoing.group.id, command, h.router.ScaleTimeout(outgoing.group.id, commandTimeout), func(prepared *protocol.Prepared, err error) {
		h.recordGroupResult(outgoing.group, err)
		if err != nil || len(prepared.Codes) != len(outgoing.copies) || !slices.Contains(prepared.Codes, protocol.CodeOK) || !h.maySend() {
			h.finishHandoff(outgoing, stateUnconfirmed, false)
			return
		}
		h.streamHandoff(outgoing, prepared)
	})
}

func (h *Holder) streamHandoff(outgoing *handoff, prepared *protocol.Prepared) {
	stream := OutgoingStream{
		Receiver: outgoing.receiver, Sources: make([]protocol.CopyRef, 0, len(outgoing.copies)),
		Header: protocol.StreamHeader{
			Group: outgoing.group.id, Transfer: prepared.Transfer, Purpose: outgoing.purpose, Labels: make([]protocol.Label, 0, len(outgoing.copies)),
			Leader: h.router.GetLeader(outgoing.group.id),
		},
		OnLastByte: func() { h.awaitCopyStatuses(outgoing, prepared.Transfer) },
	}
	for index, held := range outgoing.copies {
		if prepared.Codes[index] == protocol.CodeOK {
			label := held.label
			label.Transfer = prepared.Transfer
			stream.Header.Labels, stream.Sources = append(stream.Header.Labels, label), append(stream.Sources, held.label.GetRef())
		}
	}
	var monitor *streamMonitor
	handle := h.streamer.Send(stream, func(result SendResult) {
		monitor.finishMonitoring(result)
		h.health.RecordHandoff(outgoing.receiver, monitor.startedAt, result.Err)
		h.ReportDamage(outgoing.group.id, protocol.CodeMissing, result.Missing)
		h.ReportDamage(outgoing.group.id, protocol.CodeCorrupt, result.Corrupt)
		if result.Err != nil {
			h.reactor.Logger.Debug("handoff stream failed", "group", outgoing.group.id, "receiver", outgoing.receiver, "error", result.Err)
			h.reactor.MarkSuspect(outgoing.receiver)
			h.abortTransfer(outgoing.group.id, prepared.Transfer, func() { h.finishHandoff(outgoing, stateUnconfirmed, false) })
			return
		}
		// The receiver's reply is only a hint. The group's copy status decides each copy.
		h.finishHandoff(outgoing, stateUnconfirmed, true)
	})
	monitor = h.monitorStream(outgoing, handle)
}

// awaitCopyStatuses asks the group to answer when the transfer ends. Asking only after the
// receiver's reply would leave two readable copies for one and a half round trips longer.
func (h *Holder) awaitCopyStatuses(outgoing *handoff, transfer protocol.TransferID) {
	now := h.reactor.GetNow()
	for _, held := range outgoing.copies {
		held.sentAt = now
	}
	outgoing.isAwaitingCopyStatuses = true
	check := &protocol.CheckCopies{Copies: getRefs(outgoing.copies), AwaitedTransfer: transfer}
	h.requestCopyStatuses(outgoing.group, check, outgoing.copies, func(statuses []protocol.CopyStatus) {
		if outgoing.isAwaitingCopyStatuses = false; statuses != nil {
			h.applyCopyStatuses(outgoing.group, outgoing.copies, statuses)
		}
	})
}

// finishHandoff frees the slot and moves the copies that are still being sent to the next state.
func (h *Holder) finishHandoff(outgoing *handoff, next copyState, isSuccess bool) {
	if outgoing.isRescue {
		next = stateUnconfirmed
		// The rescue may have replaced another copy on this peer.
		for _, b := range outgoing.group.batches {
			h.requestCheck(b, recheckInterval)
		}
	}
	h.scheduler.handoffCount--
	h.scheduler.handoffBytes -= outgoing.size
	if !isSuccess {
		h.counters.FailedHandoffCount++
	}
	for _, held := range outgoing.copies {
		if held.state == stateSending {
			held.setState(next)
		}
	}
	var checkDelay time.Duration
	if isSuccess && outgoing.isAwaitingCopyStatuses {
		checkDelay = recheckInterval
	}
	for _, b := range getBatches(outgoing.copies) {
		if !isSuccess {
			h.delayRetry(b)
		}
		if next == stateUnconfirmed {
			h.requestCheck(b, checkDelay)
		}
	}
	h.requestScheduling()
}
