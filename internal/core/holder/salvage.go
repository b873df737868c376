package holder

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const salvageReportInterval = 500 * time.Millisecond

// salvageState belongs to both parties of a salvage, in which a revoked peer hands its current copies to one receiver.
type salvageState struct {
	reports map[protocol.PeerID]*protocol.SalvageReport // At the receiver. Each source needs an order, which bounds it.

	timer             *reactor.Timer // At the source, as are the following fields. It runs tickRevocation.
	serial            uint64         // Of the newest order.
	receiver          protocol.PeerID
	previousSentCount uint64
	nextCheckAt       reactor.Instant
}

// BeginRevocation makes a revoked peer keep asking about its copies, because no group notifies it any more.
func (h *Holder) BeginRevocation() { h.salvage.timer.Reset(0) }

// tickRevocation repeats until the revocation is void. A last check then covers the notifications that the peer has missed.
func (h *Holder) tickRevocation() {
	state, order, now := &h.salvage, h.table.GetSalvage(h.reactor.Self), h.reactor.GetNow()
	isRevoked := h.table.IsRevoked(h.reactor.Self)
	if order.Serial != state.serial {
		state.serial, state.receiver, state.previousSentCount, state.nextCheckAt = order.Serial, order.Receiver, h.counters.SentCount, now
	}
	if now >= state.nextCheckAt || !isRevoked {
		state.nextCheckAt = now + retainedCheckInterval
		for _, b := range h.inventory.batches {
			h.requestCheck(b, 0)
		}
	}
	if !isRevoked {
		return
	}
	state.timer.Reset(salvageReportInterval)
	if order.Receiver != 0 {
		h.reactor.Notify(order.Receiver, h.createSalvageReport())
	}
}

// maySend reports whether the peer is not revoked, or is being salvaged.
func (h *Holder) maySend() bool {
	return !h.table.IsRevoked(h.reactor.Self) || h.salvage.receiver != 0
}

// offerSalvage is findReceiver for a revoked peer.
func (h *Holder) offerSalvage(outgoing *handoff, done func(receiver protocol.PeerID)) {
	h.offerAsSalvage(outgoing, h.salvage.receiver, done)
}

func (h *Holder) offerAsSalvage(outgoing *handoff, receiver protocol.PeerID, done func(receiver protocol.PeerID)) {
	outgoing.purpose = protocol.PurposeSalvage
	offer := &protocol.Offer{Group: outgoing.group.id, Purpose: outgoing.purpose, ObjectCount: len(outgoing.copies), ByteCount: outgoing.size}
	reactor.Call(h.reactor, receiver, offer, h.reactor.ScalePeerTimeout(receiver, commandTimeout), func(_ protocol.Message, err error) {
		if err != nil {
			receiver = 0
		}
		// The refusal of a salvage carries no LoadReport, so its code has to stand for a lack of space.
		outgoing.lacksSpace = outgoing.lacksSpace || protocol.GetCode(err) == protocol.CodeIneligible
		done(receiver)
	})
}

func (h *Holder) createSalvageReport() *protocol.SalvageReport {
	report := &protocol.SalvageReport{Serial: h.salvage.serial, SentCount: h.counters.SentCount - h.salvage.previousSentCount, KeptCount: h.damage.labelCount}
	for _, b := range h.inventory.batches {
		for _, held := range b.copies {
			if held.state != stateDamaged && !held.isUnknown {
				report.PendingCount++
				continue
			}
			if report.KeptCount++; held.state != stateDamaged && len(report.Unrecorded) < protocol.MaxBatchCount {
				report.Unrecorded = append(report.Unrecorded, held.label)
			}
		}
	}
	return report
}

// registerSalvageHandlers must follow the registration of the handler of Offer.
func (h *Holder) registerSalvageHandlers() {
	h.salvage.reports, h.salvage.timer = map[protocol.PeerID]*protocol.SalvageReport{}, h.reactor.NewTimer(h.tickRevocation)
	reactor.Intercept(h.reactor, func(request reactor.Request, offer *protocol.Offer, next func(reactor.Request, *protocol.Offer)) {
		if denial := h.table.AuthorizeTransfer(request.Caller, h.reactor.Self); denial != nil {
			request.Reply(denial)
		} else {
			next(request, offer)
		}
	})
	reactor.Handle(h.reactor, func(request reactor.Request, report *protocol.SalvageReport) {
		if h.table.GetSalvage(request.Caller.ID).Receiver == h.reactor.Self {
			h.salvage.reports[request.Caller.ID] = report
		}
		request.Reply(&protocol.Done{})
	})
	reactor.Handle(h.reactor, func(request reactor.Request, query *protocol.GetSalvageReport) {
		if report := h.salvage.reports[query.Source]; report != nil {
			request.Reply(report)
		} else {
			request.Reply(&protocol.SalvageReport{})
		}
	})
}
