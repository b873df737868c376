package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/protocol"
	"custody/internal/reactor"
)

// The leader prompts holders and cleans up after them. Every action here only
// makes something happen sooner; holders reconcile and rotate without it.

const (
	wipeNoticeInterval = 2 * time.Second
	// transferProbeInterval is how long a transfer is pending before, and between, probes of its receiver.
	transferProbeInterval = 8 * time.Second
	transferProbeTimeout  = 5 * time.Second
	// An object is reported overdue to its holder within twice overdueScanInterval after its epoch ends.
	overdueScanInterval = 15 * time.Second
	// For reminderPeriod after a peer's restart, a new leader reminds it too, and a reminder that fails is repeated.
	reminderPeriod     = 3 * time.Minute
	reminderRetryDelay = 5 * time.Second
)

type supervisionState struct {
	nextNoticeTimes   map[protocol.CopyRef]reactor.Instant
	newestWipe        protocol.CopyRef
	confirmedWipes    []protocol.CopyRef
	lastProbeTimes    map[protocol.TransferID]reactor.Instant
	changedHolders    map[protocol.PeerID]bool // Peers that restarted or changed state since the last tick.
	nextOverdueScanAt reactor.Instant
	epoch             time.Duration // The setting at the last tick.
}

func newSupervisionState(r *reactor.Reactor, epoch time.Duration) supervisionState {
	return supervisionState{epoch: epoch, changedHolders: map[protocol.PeerID]bool{}, nextOverdueScanAt: r.GetNow() + r.AddJitter(overdueScanInterval)}
}

func (l *leadership) superviseHolders() {
	if confirmed := l.supervision.confirmedWipes; len(confirmed) > 0 {
		l.supervision.confirmedWipes = nil
		l.proposeOwnCommand(&protocol.ConfirmWipes{Copies: confirmed})
	}
	l.sendWipeNotices()
	l.probeTransfers()
	l.remindHolders()
}

// scheduleWipeNotices notifies the former holder at once if the applied entry released a copy.
func (l *leadership) scheduleWipeNotices() {
	if wipes := l.ledger.GetUnconfirmedWipes(); len(wipes) > 0 && wipes[len(wipes)-1].Copy != l.supervision.newestWipe {
		l.supervision.newestWipe = wipes[len(wipes)-1].Copy
		l.reactor.Defer(l.sendWipeNotices)
	}
}

func (l *leadership) sendWipeNotices() {
	state, now, table := &l.supervision, l.reactor.GetNow(), l.service.table
	wipes := l.ledger.GetUnconfirmedWipes()
	if len(wipes) == 0 || !l.isCurrent() {
		state.nextNoticeTimes = nil
		return
	}
	if state.nextNoticeTimes == nil || len(state.nextNoticeTimes) > 2*len(wipes)+protocol.MaxBatchCount {
		state.nextNoticeTimes = map[protocol.CopyRef]reactor.Instant{}
	}
	due := copiesByHolder{}
	for _, wipe := range wipes {
		if next, found := state.nextNoticeTimes[wipe.Copy]; !found || now >= next {
			state.nextNoticeTimes[wipe.Copy] = now + wipeNoticeInterval
			due[wipe.Holder] = append(due[wipe.Holder], wipe.Copy)
		}
	}
	due.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		if table.IsRetired(holder) {
			state.confirmedWipes = append(state.confirmedWipes, copies...)
			return
		}
		reactor.Call(l.reactor, holder, &protocol.Recheck{Group: l.group, Copies: copies}, wipeNoticeInterval, func(_ *protocol.Done, err error) {
			if err == nil {
				state.confirmedWipes = append(state.confirmedWipes, copies...)
			}
		})
	})
}

// probeTransfers aborts each old transfer that its receiver is not working on.
func (l *leadership) probeTransfers() {
	now, previous := l.reactor.GetNow(), l.supervision.lastProbeTimes
	l.supervision.lastProbeTimes = map[protocol.TransferID]reactor.Instant{}
	for pending := range l.ledger.IterateTransfers() {
		id := pending.ID
		// The interval is scaled anew at each tick, so that a slowdown that has ended delays no probe.
		last, found := previous[id]
		isDue := found && now-last >= l.reactor.ScaleTimeout(transferProbeInterval)
		if isDue {
			probe := &protocol.ProbeTransfer{Group: l.group, Transfer: id}
			reactor.Call(l.reactor, pending.Receiver, probe, l.reactor.ScaleTimeout(transferProbeTimeout), func(_ *protocol.Done, err error) {
				if err != nil {
					l.proposeOwnCommand(&protocol.Abort{Transfer: id})
				}
			})
		}
		if !found || isDue {
			last = now
		}
		l.supervision.lastProbeTimes[id] = last
	}
}

// remindHolders lists their objects to holders that restarted, which may have lost
// some, and to holders that are late, whose clocks may have been stepped.
func (l *leadership) remindHolders() {
	state, settings := &l.supervision, l.service.table.GetSettings()
	if settings.Epoch != state.epoch {
		// Holders spread their copies over the new epoch, and reminders would turn that into one wave.
		state.epoch, state.nextOverdueScanAt = settings.Epoch, l.reactor.GetNow()+min(settings.Epoch, state.epoch)
	}
	scansOverdue := l.reactor.GetNow() >= state.nextOverdueScanAt && !settings.RotationPaused
	if !scansOverdue && len(state.changedHolders) == 0 {
		return
	}
	if scansOverdue {
		state.nextOverdueScanAt = l.reactor.GetNow() + overdueScanInterval
	}
	now, overdue, changed := l.reactor.Clock.GetWallTime(), copiesByHolder{}, copiesByHolder{}
	for record := range l.ledger.IterateRecords() {
		holder := record.GetHolder()
		switch {
		case record.Damage == protocol.CodeUnrecovered:
		// A tenure that begins in the future shows that this clock is behind, and cannot tell which copies are overdue.
		case state.changedHolders[holder], scansOverdue && record.Damage == protocol.CodeOK && record.HeldSince.Sub(now) > overdueScanInterval:
			changed[holder] = append(changed[holder], record.Label.GetRef())
		case scansOverdue && record.Damage == protocol.CodeOK && now.Sub(record.HeldSince) > settings.Epoch+overdueScanInterval:
			overdue[holder] = append(overdue[holder], record.Label.GetRef())
		}
	}
	// A Commit that the peer sent before its restart may still add records.
	for pending := range l.ledger.IterateTransfers() {
		if state.changedHolders[pending.Receiver] {
			l.repeatReminder(pending.Receiver)
		}
	}
	clear(state.changedHolders)
	changed.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		reactor.Call(l.reactor, holder, &protocol.Remind{Group: l.group, Copies: copies}, reminderRetryDelay, func(_ *protocol.Done, err error) {
			if err != nil {
				l.repeatReminder(holder)
			}
		})
	})
	overdue.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		l.reactor.Notify(holder, &protocol.Remind{Group: l.group, Copies: copies, IsOverdue: true})
	})
}

// inheritReminders covers the restarts whose reminder the previous leader may not have delivered.
func (l *leadership) inheritReminders() {
	for peer := range l.service.changeTimes {
		if l.service.hasChangedRecently(peer) {
			l.supervision.changedHolders[peer] = true
		}
	}
}

func (s *Service) hasChangedRecently(peer protocol.PeerID) bool {
	changedAt, found := s.changeTimes[peer]
	return found && s.reactor.GetNow()-changedAt < reminderPeriod
}

func (l *leadership) repeatReminder(holder protocol.PeerID) {
	if l.service.hasChangedRecently(holder) {
		l.reactor.RunAfter(reminderRetryDelay, func() { l.supervision.changedHolders[holder] = true })
	}
}

type copiesByHolder map[protocol.PeerID][]protocol.CopyRef

// forEachChunk visits the holders in ID order, with as many copies at a time as one message may name.
func (c copiesByHolder) forEachChunk(visit func(protocol.PeerID, []protocol.CopyRef)) {
	for _, holder := range slices.Sorted(maps.Keys(c)) {
		for chunk := range slices.Chunk(c[holder], protocol.MaxCopyRefCount) {
			visit(holder, chunk)
		}
	}
}
