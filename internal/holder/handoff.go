package holder

import (
	"slices"
	"time"

	"custody/internal/protocol"
	"custody/internal/reactor"
	"custody/internal/routing"
)

// handoff is the sender's side of one transfer.
type handoff struct {
	group    *group
	purpose  protocol.Purpose
	copies   []*heldCopy // Grouped by batch.
	size     int64
	deadline reactor.Instant
	receiver protocol.PeerID

	isAwaitingVerdicts bool
}

// startHandoff reserves a slot, and runs the steps offer, prepare and stream in turn.
func (h *Holder) startHandoff(head *batch) {
	now, advice := h.reactor.GetNow(), head.group.advice
	o := &handoff{group: head.group, purpose: protocol.PurposeRotation, deadline: head.deadline}
	if h.isEvacuating() {
		o.purpose, o.deadline = protocol.PurposeEvacuation, now
	} else if now-head.deadline > h.scheduler.epoch/2 {
		o.purpose = protocol.PurposeBacklog
	}
	o.copies, o.size = selectCopies(head, advice.BatchLimit, now)
	for _, held := range o.copies {
		held.setState(stateSending)
	}
	h.scheduler.handoffCount++
	h.scheduler.handoffBytes += o.size
	h.requestScheduling()
	h.findReceiver(o, advice, func(receiver protocol.PeerID) {
		if h.counters.LacksReceiver = receiver == 0; receiver == 0 {
			h.finishHandoff(o, stateCurrent, false)
			return
		}
		o.receiver = receiver
		h.prepareHandoff(o)
	})
}

// prepareHandoff opens the transfer at the group. No byte leaves before a majority has recorded it.
func (h *Holder) prepareHandoff(o *handoff) {
	self, _ := h.table.GetPeer(h.reactor.Self)
	h.lastAttempt++
	command := &protocol.PrepareHandoff{
		Attempt: protocol.Attempt{Boot: self.Revision, Number: h.lastAttempt}, Receiver: o.receiver, Copies: getRefs(o.copies),
	}
	routing.Call(h.router, o.group.id, command, h.reactor.ScaleTimeout(commandTimeout), func(prepared *protocol.Prepared, err error) {
		h.recordGroupResult(o.group, err)
		if err != nil || len(prepared.Codes) != len(o.copies) || !slices.Contains(prepared.Codes, protocol.CodeOK) {
			h.finishHandoff(o, stateUnconfirmed, false)
			return
		}
		h.streamHandoff(o, prepared)
	})
}

func (h *Holder) streamHandoff(o *handoff, prepared *protocol.Prepared) {
	stream := OutgoingStream{
		Receiver: o.receiver, Sources: make([]protocol.CopyRef, 0, len(o.copies)),
		Header: protocol.StreamHeader{
			Group: o.group.id, Transfer: prepared.Transfer, Purpose: o.purpose, Labels: make([]protocol.Label, 0, len(o.copies)),
			Leader: h.router.GetLeader(o.group.id),
		},
		OnLastByte: func() { h.awaitVerdicts(o, prepared.Transfer) },
	}
	for index, held := range o.copies {
		if prepared.Codes[index] == protocol.CodeOK {
			label := held.label
			label.Transfer = prepared.Transfer
			stream.Header.Labels, stream.Sources = append(stream.Header.Labels, label), append(stream.Sources, held.label.GetRef())
		}
	}
	var monitor *streamMonitor
	handle := h.streamer.Send(stream, func(result SendResult) {
		monitor.finishMonitoring(result)
		h.ReportDamage(o.group.id, protocol.CodeMissing, result.Missing)
		h.ReportDamage(o.group.id, protocol.CodeCorrupt, result.Corrupt)
		if result.Err != nil {
			h.reactor.Logger.Debug("handoff stream failed", "group", o.group.id, "receiver", o.receiver, "error", result.Err)
			h.reactor.MarkSuspect(o.receiver)
			h.abortTransfer(o.group.id, prepared.Transfer, func() { h.finishHandoff(o, stateUnconfirmed, false) })
			return
		}
		// The receiver's reply is only a hint. The group's verdict decides each copy.
		h.finishHandoff(o, stateUnconfirmed, true)
	})
	monitor = h.monitorStream(o, handle)
}

// awaitVerdicts asks the group to answer when the transfer ends. Asking only after the
// receiver's reply would leave two readable copies for one and a half round trips longer.
func (h *Holder) awaitVerdicts(o *handoff, transfer protocol.TransferID) {
	now := h.reactor.GetNow()
	for _, held := range o.copies {
		held.sentAt = now
	}
	o.isAwaitingVerdicts = true
	check := &protocol.CheckCopies{Copies: getRefs(o.copies), AwaitedTransfer: transfer}
	h.requestVerdicts(o.group, check, o.copies, func(verdicts []protocol.Verdict) {
		if o.isAwaitingVerdicts = false; verdicts != nil {
			h.applyVerdicts(o.group, o.copies, verdicts)
		}
	})
}

// finishHandoff frees the slot and moves the copies that are still being sent to the next state.
func (h *Holder) finishHandoff(o *handoff, next copyState, isSuccess bool) {
	h.scheduler.handoffCount--
	h.scheduler.handoffBytes -= o.size
	if !isSuccess {
		h.counters.FailedHandoffCount++
	}
	for _, held := range o.copies {
		if held.state == stateSending {
			held.setState(next)
		}
	}
	var checkDelay time.Duration
	if isSuccess && o.isAwaitingVerdicts {
		checkDelay = recheckInterval
	}
	for _, b := range getBatches(o.copies) {
		if !isSuccess {
			h.delayRetry(b)
		}
		if next == stateUnconfirmed {
			h.requestCheck(b, checkDelay)
		}
	}
	h.requestScheduling()
}
