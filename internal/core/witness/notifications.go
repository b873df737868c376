package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The leader lists their objects to holders that restarted, which may have lost some, and to holders that are late,
// whose clocks may have been stepped. After a power failure or under overload that is every holder, and each costs a
// handshake, so notifications wait in a queue.

const (
	// An object is reported overdue to its holder within twice overdueScanInterval after its epoch ends, if the queue is short.
	overdueScanInterval = 15 * time.Second
	// For notificationPeriod after a peer's restart, a new leader notifies it too, and a notification that fails is repeated.
	notificationPeriod     = 3 * time.Minute
	notificationRetryDelay = 5 * time.Second
	// maxNotificationCallCount bounds the notifications in flight.
	maxNotificationCallCount = 16
)

type notification struct {
	holder  protocol.PeerID
	message *protocol.CopyNotification
}

type notificationState struct {
	changedHolders map[protocol.PeerID]bool // Peers that restarted or changed state since the last scan.
	// Each queue has the result of at most one scan.
	changedQueue, overdueQueue []notification
	callCount                  int
	nextOverdueScanAt          reactor.Instant
	epoch                      time.Duration // The setting at the last tick.
}

func newNotificationState(r *reactor.Reactor, epoch time.Duration) notificationState {
	return notificationState{epoch: epoch, changedHolders: map[protocol.PeerID]bool{}, nextOverdueScanAt: r.GetNow() + r.AddJitter(overdueScanInterval)}
}

func (l *leadership) notifyHolders() {
	state, settings, now := &l.notifications, l.service.table.GetSettings(), l.reactor.GetNow()
	if settings.Epoch != state.epoch {
		// Holders spread their copies over the new epoch, and notifications would turn that into one wave.
		state.epoch, state.nextOverdueScanAt, state.overdueQueue = settings.Epoch, now+min(settings.Epoch, state.epoch), nil
	}
	scansOverdue := now >= state.nextOverdueScanAt && !settings.RotationPaused && len(state.overdueQueue) == 0
	if len(state.changedQueue) > 0 || !scansOverdue && len(state.changedHolders) == 0 {
		return
	}
	if scansOverdue {
		state.nextOverdueScanAt = now + l.reactor.ScaleTimeout(overdueScanInterval)
	}
	changed, overdue := l.findCopiesToNotify(scansOverdue)
	// A Commit that the peer sent before its restart may still add records.
	for pending := range l.ledger.IterateTransfers() {
		if state.changedHolders[pending.Receiver] {
			l.repeatNotification(pending.Receiver)
		}
	}
	clear(state.changedHolders)
	state.changedQueue = l.listNotifications(changed, false)
	state.overdueQueue = append(state.overdueQueue, l.listNotifications(overdue, true)...)
	l.sendNotifications()
}

func (l *leadership) findCopiesToNotify(scansOverdue bool) (changed, overdue copiesByHolder) {
	changed, overdue = copiesByHolder{}, copiesByHolder{}
	now, state := l.reactor.Clock.GetWallTime(), &l.notifications
	for record := range l.ledger.IterateRecords() {
		holder := record.GetHolder()
		switch {
		case record.Damage == protocol.CodeUnrecovered:
		// A hold duration that begins in the future shows that this clock is behind, and cannot tell which copies are overdue.
		case state.changedHolders[holder], scansOverdue && record.Damage == protocol.CodeOK && record.HeldSince.Sub(now) > overdueScanInterval:
			changed[holder] = append(changed[holder], record.Label.GetRef())
		case scansOverdue && record.Damage == protocol.CodeOK && now.Sub(record.HeldSince) > state.epoch+overdueScanInterval:
			overdue[holder] = append(overdue[holder], record.Label.GetRef())
		}
	}
	return changed, overdue
}

// listNotifications puts suspect holders last, because each occupies a call until its timeout.
func (l *leadership) listNotifications(copies copiesByHolder, isOverdue bool) []notification {
	var preferred, suspect []notification
	copies.forEachChunk(func(holder protocol.PeerID, chunk []protocol.CopyRef) {
		listed := notification{holder, &protocol.CopyNotification{Group: l.group, Copies: chunk, IsOverdue: isOverdue}}
		if l.reactor.IsSuspect(holder) {
			suspect = append(suspect, listed)
		} else {
			preferred = append(preferred, listed)
		}
	})
	return append(preferred, suspect...)
}

func (l *leadership) sendNotifications() {
	state := &l.notifications
	for l.isCurrent() && state.callCount < l.reactor.ScaleConcurrency(maxNotificationCallCount) {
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
		reactor.Call(l.reactor, next.holder, next.message, l.reactor.ScaleTimeout(notificationRetryDelay), func(_ *protocol.Done, err error) {
			if state.callCount--; err != nil && !next.message.IsOverdue {
				l.repeatNotification(next.holder)
			}
			l.sendNotifications()
		})
	}
}

// inheritNotifications covers the restarts whose notification the previous leader may not have delivered.
func (l *leadership) inheritNotifications() {
	for peer := range l.service.changeTimes {
		if l.service.hasChangedRecently(peer) {
			l.notifications.changedHolders[peer] = true
		}
	}
}

func (s *Service) hasChangedRecently(peer protocol.PeerID) bool {
	changedAt, found := s.changeTimes[peer]
	return found && s.reactor.GetNow()-changedAt < notificationPeriod
}

func (l *leadership) repeatNotification(holder protocol.PeerID) {
	if l.service.hasChangedRecently(holder) {
		l.reactor.RunAfter(notificationRetryDelay, func() { l.notifications.changedHolders[holder] = true })
	}
}
