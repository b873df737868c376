package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The leader lists their objects to holders that restarted, which may have lost some, and to holders that are late,
// whose clocks may have been stepped. After a power failure or under overload that is every holder, and each costs a
// handshake, so reminders wait in a queue.

const (
	// An object is reported overdue to its holder within twice overdueScanInterval after its epoch ends, if the queue is short.
	overdueScanInterval = 15 * time.Second
	// For reminderPeriod after a peer's restart, a new leader reminds it too, and a reminder that fails is repeated.
	reminderPeriod     = 3 * time.Minute
	reminderRetryDelay = 5 * time.Second
	// maxReminderCallCount bounds the reminders in flight.
	maxReminderCallCount = 16
)

type reminder struct {
	holder  protocol.PeerID
	message *protocol.Remind
}

type reminderState struct {
	changedHolders map[protocol.PeerID]bool // Peers that restarted or changed state since the last scan.
	// Each queue has the result of at most one scan.
	changedQueue, overdueQueue []reminder
	callCount                  int
	nextOverdueScanAt          reactor.Instant
	epoch                      time.Duration // The setting at the last tick.
}

func newReminderState(r *reactor.Reactor, epoch time.Duration) reminderState {
	return reminderState{epoch: epoch, changedHolders: map[protocol.PeerID]bool{}, nextOverdueScanAt: r.GetNow() + r.AddJitter(overdueScanInterval)}
}

func (l *leadership) remindHolders() {
	state, settings, now := &l.reminders, l.service.table.GetSettings(), l.reactor.GetNow()
	if settings.Epoch != state.epoch {
		// Holders spread their copies over the new epoch, and reminders would turn that into one wave.
		state.epoch, state.nextOverdueScanAt, state.overdueQueue = settings.Epoch, now+min(settings.Epoch, state.epoch), nil
	}
	scansOverdue := now >= state.nextOverdueScanAt && !settings.RotationPaused && len(state.overdueQueue) == 0
	if len(state.changedQueue) > 0 || !scansOverdue && len(state.changedHolders) == 0 {
		return
	}
	if scansOverdue {
		state.nextOverdueScanAt = now + l.reactor.ScaleTimeout(overdueScanInterval)
	}
	changed, overdue := l.findCopiesToRemind(scansOverdue)
	// A Commit that the peer sent before its restart may still add records.
	for pending := range l.ledger.IterateTransfers() {
		if state.changedHolders[pending.Receiver] {
			l.repeatReminder(pending.Receiver)
		}
	}
	clear(state.changedHolders)
	state.changedQueue = l.listReminders(changed, false)
	state.overdueQueue = append(state.overdueQueue, l.listReminders(overdue, true)...)
	l.sendReminders()
}

func (l *leadership) findCopiesToRemind(scansOverdue bool) (changed, overdue copiesByHolder) {
	changed, overdue = copiesByHolder{}, copiesByHolder{}
	now, state := l.reactor.Clock.GetWallTime(), &l.reminders
	for record := range l.ledger.IterateRecords() {
		holder := record.GetHolder()
		switch {
		case record.Damage == protocol.CodeUnrecovered:
		// A tenure that begins in the future shows that this clock is behind, and cannot tell which copies are overdue.
		case state.changedHolders[holder], scansOverdue && record.Damage == protocol.CodeOK && record.HeldSince.Sub(now) > overdueScanInterval:
			changed[holder] = append(changed[holder], record.Label.GetRef())
		case scansOverdue && record.Damage == protocol.CodeOK && now.Sub(record.HeldSince) > state.epoch+overdueScanInterval:
			overdue[holder] = append(overdue[holder], record.Label.GetRef())
		}
	}
	return changed, overdue
}

// listReminders puts suspect holders last, because each occupies a call until its timeout.
func (l *leadership) listReminders(copies copiesByHolder, isOverdue bool) []reminder {
	var preferred, suspect []reminder
	copies.forEachChunk(func(holder protocol.PeerID, chunk []protocol.CopyRef) {
		listed := reminder{holder, &protocol.Remind{Group: l.group, Copies: chunk, IsOverdue: isOverdue}}
		if l.reactor.IsSuspect(holder) {
			suspect = append(suspect, listed)
		} else {
			preferred = append(preferred, listed)
		}
	})
	return append(preferred, suspect...)
}

func (l *leadership) sendReminders() {
	state := &l.reminders
	for l.isCurrent() && state.callCount < l.reactor.ScaleConcurrency(maxReminderCallCount) {
		queue := &state.changedQueue
		if len(*queue) == 0 {
			queue = &state.overdueQueue
		}
		if len(*queue) == 0 {
			return
		}
		next := (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		state.callCount++
		reactor.Call(l.reactor, next.holder, next.message, l.reactor.ScaleTimeout(reminderRetryDelay), func(_ *protocol.Done, err error) {
			if state.callCount--; err != nil && !next.message.IsOverdue {
				l.repeatReminder(next.holder)
			}
			l.sendReminders()
		})
	}
}

// inheritReminders covers the restarts whose reminder the previous leader may not have delivered.
func (l *leadership) inheritReminders() {
	for peer := range l.service.changeTimes {
		if l.service.hasChangedRecently(peer) {
			l.reminders.changedHolders[peer] = true
		}
	}
}

func (s *Service) hasChangedRecently(peer protocol.PeerID) bool {
	changedAt, found := s.changeTimes[peer]
	return found && s.reactor.GetNow()-changedAt < reminderPeriod
}

func (l *leadership) repeatReminder(holder protocol.PeerID) {
	if l.service.hasChangedRecently(holder) {
		l.reactor.RunAfter(reminderRetryDelay, func() { l.reminders.changedHolders[holder] = true })
	}
}
