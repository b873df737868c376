package witness

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/ledger/records"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// The leader lists their objects to holders that restarted, which may have lost some, and to holders that are late,
// whose clocks may have been stepped. After a power failure or under overload that is every holder, and each costs a
// handshake, so notifications wait in a queue.

const (
	// An object is reported overdue to its holder within twice overdueScanInterval after its epoch ends, if the queue is short.
	overdueScanInterval = 15 * time.Second
	// For notificationPeriod after a peer's restart, a new leader notifies it too, and a notification that fails is repeated.
	notificationPeriod = 3 * time.Minute
	// notificationRetryDelay is also the timeout of a notification, so it allows for a handshake on a slow link.
	notificationRetryDelay = 5 * time.Second
	// maxNotificationCallCount bounds the notifications in flight.
	maxNotificationCallCount = 16
)

// restartTimes has the peers that may have restarted within about notificationPeriod.
type restartTimes map[protocol.PeerID]reactor.Instant

// notifier sends holders the lists of their copies.
type notifier struct {
	leaderContext
	restarts restartTimes // Maintained by the Service.

	restartedHolders map[protocol.PeerID]bool // Peers that restarted since the last scan.
	// Each priority has the result of at most one scan. Overdue copies have the low one.
	queue             *reactor.CallQueue
	nextOverdueScanAt reactor.Instant
	settings          directory.Settings // At the last change of an epoch.
	isScanning        bool
}

func newNotifier(shared leaderContext, restarts restartTimes) *notifier {
	n := &notifier{leaderContext: shared, restarts: restarts, settings: shared.table.Orders.GetSettings(), restartedHolders: map[protocol.PeerID]bool{}}
	n.nextOverdueScanAt = n.reactor.GetNow() + n.reactor.AddJitter(overdueScanInterval)
	n.queue = n.reactor.NewCallQueue(maxNotificationCallCount, notificationRetryDelay)
	n.reactor.RunAfter(notificationRetryDelay, n.inheritNotifications)
	return n
}

// markRestarted includes holder in the next scan.
func (n *notifier) markRestarted(holder protocol.PeerID) { n.restartedHolders[holder] = true }

func (n *notifier) hasRestartedRecently(peer protocol.PeerID) bool {
	restartedAt, found := n.restarts[peer]
	return found && n.reactor.GetNow()-restartedAt < notificationPeriod
}

func (n *notifier) notifyHolders() {
	settings, now := n.table.Orders.GetSettings(), n.reactor.GetNow()
	if !settings.HasSameEpochs(n.settings) {
		// Holders spread their copies over the new epoch, and notifications would turn that into one wave.
		n.settings, n.nextOverdueScanAt = settings, now+min(settings.Epoch, n.settings.Epoch)
		n.queue.DiscardWaiting(reactor.PriorityLow)
	}
	scansOverdue := now >= n.nextOverdueScanAt && !settings.RotationPaused && n.queue.GetWaitingCount(reactor.PriorityLow) == 0
	if n.isScanning || n.queue.GetWaitingCount(reactor.PriorityHigh) > 0 || !scansOverdue && len(n.restartedHolders) == 0 {
		return
	}
	if scansOverdue {
		n.nextOverdueScanAt = now + n.reactor.ScaleTimeout(overdueScanInterval)
	}
	// A Commit that the peer sent before its restart may still add records.
	for pending := range n.leader.GetLedger().IterateTransfers() {
		if n.restartedHolders[pending.Receiver] {
			n.repeatNotification(pending.Receiver)
		}
	}
	scan := &notificationScan{
		restartedHolders: n.restartedHolders, scansOverdue: scansOverdue, now: n.reactor.Clock.GetWallTime(), settings: n.settings,
		changed: copiesByHolder{}, overdue: copiesByHolder{},
	}
	n.restartedHolders = map[protocol.PeerID]bool{}
	if n.leader.GetLedger().GetRecords().HasCustody(func(holder protocol.PeerID, heldSince protocol.Timestamp, class protocol.BatchClass) bool {
		return scan.selectList(records.HeldCopy{Holder: holder, HeldSince: heldSince}, class) != nil
	}) {
		n.continueScan(scan)
	}
}

// notificationScan collects the copies to notify, over several events.
type notificationScan struct {
	restartedHolders map[protocol.PeerID]bool
	scansOverdue     bool
	now              protocol.Timestamp
	settings         directory.Settings

	cursor           records.ScanCursor
	changed, overdue copiesByHolder
}

// selectList returns nil if the copy needs no notification.
func (s *notificationScan) selectList(held records.HeldCopy, class protocol.BatchClass) copiesByHolder {
	switch checksAge := s.scansOverdue && held.Damage == protocol.CodeOK; {
	case held.Damage == protocol.CodeUnrecovered:
		return nil
	// A hold duration that begins in the future shows that this clock is behind, and cannot tell which copies are overdue.
	case s.restartedHolders[held.Holder], checksAge && held.HeldSince.Sub(s.now) > overdueScanInterval:
		return s.changed
	case checksAge && s.now.Sub(held.HeldSince) > s.settings.GetEpochOf(class)+overdueScanInterval:
		return s.overdue
	default:
		return nil
	}
}

func (n *notifier) continueScan(scan *notificationScan) {
	if !n.leader.IsCurrent() {
		return
	}
	n.isScanning = !n.leader.GetLedger().GetRecords().ScanCopies(&scan.cursor, func(held records.HeldCopy) {
		if list := scan.selectList(held, scan.settings.GetBatchClass(held.Ref.Object)); list != nil {
			list[held.Holder] = append(list[held.Holder], held.Ref)
		}
	})
	if n.isScanning {
		n.reactor.RunAfter(timing.PartInterval, func() { n.continueScan(scan) })
		return
	}
	n.enqueueNotifications(scan.changed, reactor.PriorityHigh, false)
	if scan.settings.HasSameEpochs(n.settings) {
		n.enqueueNotifications(scan.overdue, reactor.PriorityLow, true)
	}
}

// enqueueNotifications puts suspect holders last, because each occupies a slot until its timeout.
func (n *notifier) enqueueNotifications(copies copiesByHolder, priority reactor.Priority, isOverdue bool) {
	for _, isSuspect := range []bool{false, true} {
		copies.forEachChunk(func(holder protocol.PeerID, chunk []protocol.CopyRef) {
			if n.reactor.IsSuspect(holder) == isSuspect {
				message := &protocol.CopyNotification{Group: n.group, Copies: chunk, IsOverdue: isOverdue}
				n.queue.EnqueueCall(priority, func(done func()) { n.sendNotification(holder, message, done) })
			}
		})
	}
}

func (n *notifier) sendNotification(holder protocol.PeerID, message *protocol.CopyNotification, done func()) {
	if !n.leader.IsCurrent() {
		done()
		return
	}
	reactor.Call(n.reactor, holder, message, n.reactor.ScalePeerTimeout(holder, notificationRetryDelay), func(_ *protocol.Done, err error) {
		if err != nil && !message.IsOverdue {
			n.repeatNotification(holder)
		}
		done()
	})
}

// inheritNotifications covers the restarts whose notification the previous leader may not have delivered.
func (n *notifier) inheritNotifications() {
	for peer := range n.restarts {
		if n.hasRestartedRecently(peer) {
			n.markRestarted(peer)
		}
	}
}

func (n *notifier) repeatNotification(holder protocol.PeerID) {
	if n.hasRestartedRecently(holder) {
		n.reactor.RunAfter(notificationRetryDelay, func() { n.markRestarted(holder) })
	}
}
