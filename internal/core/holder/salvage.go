package holder

import (
	"cmp"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// salvageReportInterval is short, because the administrator's command waits for the reports.
const salvageReportInterval = 500 * time.Millisecond

// salvage has both parties of a salvage, in which a revoked peer hands its current copies to one receiver by ordinary handoffs.
type salvage struct {
	*localPeer
	inventory  *Inventory
	disk       *diskHealth
	reconciler *Reconciler

	reports map[protocol.PeerID]*protocol.SalvageReport // At the receiver. Each source needs an order, which bounds it.

	timer             *reactor.Timer // At the source, as are the following fields. It runs tickRevocation.
	serial            uint64         // Of the newest order.
	previousSentCount uint64
	nextCheckAt       reactor.Instant
}

func newSalvage(peer *localPeer, inventory *Inventory, disk *diskHealth, reconciler *Reconciler) *salvage {
	s := &salvage{localPeer: peer, inventory: inventory, disk: disk, reconciler: reconciler, reports: map[protocol.PeerID]*protocol.SalvageReport{}}
	s.timer = peer.reactor.NewTimer(s.tickRevocation)
	reactor.Handle(peer.reactor, func(request reactor.Request, report *protocol.SalvageReport) {
		if s.table.Orders.GetSalvage(request.Caller.ID).Receiver == s.reactor.Self {
			s.reports[request.Caller.ID] = report
		}
		request.Reply(&protocol.Done{})
	})
	reactor.Handle(peer.reactor, func(request reactor.Request, query *protocol.GetSalvageReport) {
		request.Reply(cmp.Or(s.reports[query.Source], &protocol.SalvageReport{}))
	})
	return s
}

func (s *salvage) startTicks() { s.timer.Reset(0) }

// tickRevocation repeats until the revocation is void. A last check then covers the notifications that the peer has missed.
func (s *salvage) tickRevocation() {
	order, now := s.table.Orders.GetSalvage(s.reactor.Self), s.reactor.GetNow()
	if order.Serial != s.serial {
		s.serial, s.salvageReceiver, s.previousSentCount, s.nextCheckAt = order.Serial, order.Receiver, s.reconciler.getSentCount(), now
	}
	if now >= s.nextCheckAt || !s.isRevoked() {
		s.nextCheckAt = now + quarantineCheckInterval
		s.reconciler.requestChecks(s.inventory.batches, 0)
	}
	if !s.isRevoked() {
		return
	}
	s.timer.Reset(salvageReportInterval)
	if order.Receiver != 0 {
		s.reactor.Notify(order.Receiver, s.createReport())
	}
}

func (s *salvage) createReport() *protocol.SalvageReport {
	report := &protocol.SalvageReport{Serial: s.serial, SentCount: s.reconciler.getSentCount() - s.previousSentCount, KeptCount: s.disk.getDamagedLabelCount()}
	for _, b := range s.inventory.batches {
		for _, held := range b.copies {
			if !held.isDamaged() && held.status != protocol.CopyStatusUnknown {
				report.PendingCount++
				continue
			}
			report.KeptCount++
			if !held.isDamaged() && len(report.Unrecorded) < protocol.MaxBatchCount {
				report.Unrecorded = append(report.Unrecorded, held.label)
			}
		}
	}
	return report
}
