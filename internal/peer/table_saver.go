package peer

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	// urgentSaveDelay applies to orders, so that an alert or a revocation survives a restart,
	// to new generations, and to the peer's own address.
	urgentSaveDelay = 50 * time.Millisecond
	// Other changes are hints. Their delay grows with the table, which bounds the write rate at about 2 KB/s,
	// and as much again for the erasure of the replaced file.
	minSaveDelay       = 5 * time.Second
	saveDelayPerRecord = 42 * time.Millisecond
	saveDelayPerID     = 8 * time.Millisecond
)

// tableSaver writes the directory table to the disk after it changes. Orders go to a small file of their own first.
type tableSaver struct {
	peer       *Peer
	timer      *reactor.Timer
	orderTimer *reactor.Timer

	self         protocol.PeerRecord
	generations  map[protocol.GroupID]protocol.Generation // Those that a change has shown since the start.
	retention    datadir.Retention                        // Of the last save, even if it failed. RetainAll before the first.
	dueRetention datadir.Retention                        // The last result of getDueRetention.
	isDirty      bool                                     // Whether the disk may lack a change.
	isSaving     bool
	hasFailed    bool
	reductionErr error    // Why the disk may have more addresses than retention permits.
	waiters      []func() // They wait for the next save of the table.

	tableOrderCount int // The directory file has at least the first tableOrderCount orders of the table.
	orderWaiters    []func()
}

func (p *Peer) startTableSaver() *tableSaver {
	self, _ := p.table.Peers.GetPeer(p.GetID())
	s := &tableSaver{peer: p, self: self, generations: map[protocol.GroupID]protocol.Generation{}}
	s.timer, s.orderTimer = p.host.Reactor.NewTimer(s.saveTable), p.host.Reactor.NewTimer(s.saveOrders)
	if !p.disk.HasOrderFile() {
		s.tableOrderCount = p.table.Orders.GetOrderCount()
	}
	p.table.Observe(s.handleChange)
	p.table.ObserveContacts(func() {
		s.isDirty = true
		s.timer.RunWithin(urgentSaveDelay)
	})
	return s
}

func (s *tableSaver) handleChange(change directory.Change) {
	if change.Kind == directory.ChangeOrder {
		s.orderTimer.RunWithin(urgentSaveDelay)
	}
	isUrgent := false
	if change.Kind == directory.ChangePeer && change.Peer == s.peer.GetID() {
		self, _ := s.peer.table.Peers.GetPeer(change.Peer)
		isUrgent, s.self = self.Address != s.self.Address || self.Reachability != s.self.Reachability, self
	}
	if generation := s.peer.table.Routes.GetGroupConfig(change.Group).Position.GetGeneration(); change.Kind == directory.ChangeRoute && generation > s.generations[change.Group] {
		isUrgent, s.generations[change.Group] = true, generation
	}
	s.isDirty = true
	if isUrgent || s.retention != datadir.RetainAll && s.getDueRetention() != s.retention {
		s.timer.RunWithin(urgentSaveDelay)
	} else if !s.timer.IsRunning() {
		table := s.peer.table
		delay := max(minSaveDelay, time.Duration(table.Peers.GetUnexpiredCount())*saveDelayPerRecord+time.Duration(table.Peers.GetIDCount())*saveDelayPerID)
		s.timer.Reset(s.peer.host.Reactor.AddJitter(delay))
	}
}

// runAfterSave runs done once the table as it is now has been written. It does so
// also if the write fails, so that a full disk does not block the caller for good.
func (s *tableSaver) runAfterSave(done func()) {
	s.waiters = append(s.waiters, done)
	s.timer.RunWithin(0)
}

// runAfterOrderSave is like runAfterSave for only the orders.
func (s *tableSaver) runAfterOrderSave(done func()) {
	s.orderWaiters = append(s.orderWaiters, done)
	s.orderTimer.RunWithin(0)
}

// getDueRetention returns the strictest Retention that the current evacuation has demanded. A peer that has
// reported an empty disk may be switched off at any time, also while a late notification makes IsEmpty false.
func (s *tableSaver) getDueRetention() datadir.Retention {
	switch node := s.peer.node; {
	case !node.IsEvacuating():
		s.dueRetention = datadir.RetainAll
	case node.IsEmpty() || node.IsRevoked() || node.Gossip.GetSelf().State == protocol.PeerLeft || s.hasOnlyDamage():
		s.dueRetention = datadir.GetEmptyRetention(node.Gossip.GetSelf().State)
	}
	return s.dueRetention
}

// hasOnlyDamage reports whether something remains on the disk, but nothing that can leave. The volunteer may then switch off.
func (s *tableSaver) hasOnlyDamage() bool {
	status := s.peer.node.Holder.GetStatus()
	return len(status.Damaged)+status.DamagedLabelCount > 0 && status.CopyCount == len(status.Damaged)
}

// isReductionDue reports whether the disk has addresses that the peer must remove before it reports that it is empty.
func (s *tableSaver) isReductionDue() bool { return s.getDueRetention() > s.retention }

// runAfterReduction runs done as soon as no reduction is due, which may be at once.
func (s *tableSaver) runAfterReduction(done func()) {
	if s.isReductionDue() {
		s.runAfterSave(func() { s.runAfterReduction(done) })
	} else {
		done()
	}
}

func (s *tableSaver) saveTable() {
	if s.isSaving {
		s.timer.Reset(urgentSaveDelay)
		return
	}
	retention, orderCount := s.getDueRetention(), s.peer.table.Orders.GetOrderCount()
	encoded := s.peer.disk.EncodeTable(s.peer.table, retention)
	s.isDirty, s.retention = false, min(s.retention, retention)
	s.startWrite(&s.waiters, func() error { return s.peer.disk.SaveTable(encoded) }, func(err error) {
		if err == nil || retention == datadir.RetainAll {
			s.reductionErr = nil
		} else if retention > s.retention || s.reductionErr != nil {
			s.reductionErr = err
		}
		if s.retention = retention; err == nil {
			s.tableOrderCount = orderCount
		}
	})
}

func (s *tableSaver) saveOrders() {
	if s.isSaving {
		s.orderTimer.Reset(urgentSaveDelay)
		return
	}
	if s.getDueRetention() != s.retention {
		s.timer.RunWithin(0)
	}
	skippedCount := s.tableOrderCount
	if s.getDueRetention() == datadir.RetainNone {
		skippedCount = s.peer.table.Orders.GetOrderCount()
	}
	encoded := s.peer.table.EncodeOrders(skippedCount)
	s.startWrite(&s.orderWaiters, func() error { return s.peer.disk.SaveOrders(encoded) }, func(error) {})
}

// startWrite runs write in the background, and then finish and the callbacks that it has taken from waiters.
func (s *tableSaver) startWrite(waiters *[]func(), write func() error, finish func(error)) {
	callbacks := *waiters
	*waiters, s.isSaving = nil, true
	s.peer.runInBackground(func() error { return s.peer.stopIfVanished(write()) }, func(err error) {
		if err != nil {
			s.reportFailure(err)
			s.isDirty = true
			s.timer.RunWithin(minSaveDelay)
		}
		s.isSaving, s.hasFailed = false, err != nil
		finish(err)
		for _, callback := range callbacks {
			callback()
		}
	})
}

// saveFinalTable must be called after the event loop and its background work have stopped.
func (s *tableSaver) saveFinalTable() {
	if (s.isDirty || s.isReductionDue()) && s.peer.checkDisk() == nil {
		if err := s.peer.disk.SaveTable(s.peer.disk.EncodeTable(s.peer.table, s.getDueRetention())); err != nil {
			s.reportFailure(err)
		}
	}
}

func (s *tableSaver) reportFailure(err error) {
	if !s.hasFailed {
		s.peer.logger.Warn("saving the directory failed; a restart would begin from an older one", "error", err)
	}
}
