package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// checkInterval lets a peer find a fault, and announce it, well within protocol.GracePeriod.
	checkInterval = 10 * time.Second
	// A disk hangs if a write outlasts hungTickCount ticks. A tick that is late by maxTickDelay does not count, because the CPU may be the cause.
	diskTickInterval = time.Second
	hungTickCount    = 8
	maxTickDelay     = 50 * time.Millisecond
	// A ping that takes longer than maxPingDuration shows overload at one end, which may also have caused a failure.
	maxPingDuration = time.Second
	// DialProbeTimeout allows for two lost SYN packets.
	DialProbeTimeout = 4 * time.Second
	// The dials to all of dialTargetCount peers must fail, and failedTargetCount of them answer, because one may have closed its port.
	dialTargetCount   = 6
	failedTargetCount = 2
)

// faultPriority lists the faults in the order in which they are announced.
var faultPriority = []protocol.RefusalReason{
	protocol.RefusalHungDisk, protocol.RefusalUnwritableDisk, protocol.RefusalCannotDial, protocol.RefusalDamagedDisk, protocol.RefusalFailingHandoffs,
}

// DiskProber checks the local disk. Its method must not block, and its callback runs at most once, as a later event.
type DiskProber interface {
	// ProbeDisk writes a few bytes to the data directory, and makes them durable. A lack of space is no error.
	ProbeDisk(done func(error))
}

// DialProber checks outgoing connections. Its method must not block, and its callback runs once, as a later event.
type DialProber interface {
	// ProbeDial opens a new connection to an address of the peer, and closes it. It fails after DialProbeTimeout.
	ProbeDial(peer protocol.PeerRecord, done func(error))
}

// Health finds the faults of this peer, and announces one in its record. A failure on the network
// counts only against peers that answer a ping promptly meanwhile, so neither a split nor overload is a fault.
type Health struct {
	peerContext
	disk   DiskProber
	dialer DialProber
	causes map[protocol.RefusalReason]error
}

// NewHealth starts the periodic checks.
func NewHealth(r *reactor.Reactor, table *directory.Table, gossip *directory.Gossip, disk DiskProber, dialer DialProber) *Health {
	h := &Health{peerContext: peerContext{r, table, gossip}, disk: disk, dialer: dialer, causes: map[protocol.RefusalReason]error{}}
	r.RunAfter(r.AddJitter(checkInterval), h.probeDisk)
	h.scheduleDialCheck()
	return h
}

// SetFault records a fault, or its end if cause is nil.
func (h *Health) SetFault(fault protocol.RefusalReason, cause error) {
	wasPresent := h.causes[fault] != nil
	h.causes[fault] = cause
	if wasPresent == (cause != nil) {
		return
	}
	if cause != nil {
		h.reactor.Logger.Error("this peer accepts no copy and no replica", "reason", fault, "cause", cause, "detail", fault.DescribeFault())
	} else {
		h.reactor.Logger.Info("a fault of this peer has ended", "reason", fault)
	}
	announced := protocol.RefusalNone
	if index := slices.IndexFunc(faultPriority, func(fault protocol.RefusalReason) bool { return h.causes[fault] != nil }); index >= 0 {
		announced = faultPriority[index]
	}
	if announced != h.gossip.GetSelf().Fault {
		h.gossip.UpdateSelf(func(self *protocol.PeerRecord) { self.Fault = announced })
	}
}

// GetFault returns the announced fault, or protocol.RefusalNone.
func (h *Health) GetFault() protocol.RefusalReason { return h.gossip.GetSelf().Fault }

func (h *Health) probeDisk() {
	var ticker *reactor.Timer
	startedAt, tickCount := h.reactor.GetNow(), 0
	dueAt := startedAt + diskTickInterval
	ticker = h.reactor.RunAfter(diskTickInterval, func() {
		now, interval := h.reactor.GetNow(), h.reactor.ScaleTimeout(diskTickInterval)
		if now-dueAt < maxTickDelay {
			tickCount++
		}
		dueAt = now + interval
		if tickCount < hungTickCount {
			ticker.Reset(interval)
		} else {
			h.SetFault(protocol.RefusalHungDisk, fmt.Errorf("a write has not finished after %s", (now-startedAt).Round(time.Second)))
		}
	})
	h.disk.ProbeDisk(func(err error) {
		ticker.Stop()
		h.SetFault(protocol.RefusalUnwritableDisk, err)
		h.SetFault(protocol.RefusalHungDisk, nil)
		h.reactor.RunAfter(h.reactor.AddJitter(checkInterval), h.probeDisk)
	})
}

func (h *Health) scheduleDialCheck() {
	h.reactor.RunAfter(h.reactor.AddJitter(checkInterval), func() {
		if h.isRevoked() {
			h.scheduleDialCheck() // The revocation may become void.
			return
		}
		// One dial suffices while all is well. The last pass excludes a split that ended between a dial and its ping.
		h.dialTargets(h.listDialTargets(1), func([]protocol.PeerID, error) {
			h.dialTargets(h.listDialTargets(dialTargetCount), func(responders []protocol.PeerID, _ error) {
				h.dialTargets(responders, func(responders []protocol.PeerID, cause error) {
					if len(responders) >= failedTargetCount {
						h.SetFault(protocol.RefusalCannotDial, cause)
					}
					h.scheduleDialCheck()
				})
			})
		})
	})
}

// listDialTargets returns dialable peers that have sent a message lately, and so need no dial to answer a ping.
func (h *Health) listDialTargets(count int) []protocol.PeerID {
	targets := slices.DeleteFunc(h.reactor.ListRecentSenders(), func(id protocol.PeerID) bool {
		record, _ := h.table.Peers.GetPeer(id)
		return record.Address == "" || record.Reachability.IsOutboundOnly || record.AbsentSince != 0 || h.table.Orders.IsRevoked(id)
	})
	return targets[:min(len(targets), count)]
}

// dialTargets ends the check if any dial succeeds. Otherwise it passes the targets that answer a ping to onFailure.
func (h *Health) dialTargets(targets []protocol.PeerID, onFailure func(responders []protocol.PeerID, cause error)) {
	dialPeer := func(id protocol.PeerID, done func(error)) {
		record, _ := h.table.Peers.GetPeer(id)
		h.dialer.ProbeDial(record, done)
	}
	collectResults(targets, dialPeer, func(errs []error) {
		if slices.Contains(errs, nil) {
			h.SetFault(protocol.RefusalCannotDial, nil)
			h.scheduleDialCheck()
			return
		}
		collectResults(targets, h.checkResponsiveness, func(areAlive []bool) {
			var responders []protocol.PeerID
			for index, isAlive := range areAlive {
				if isAlive {
					responders = append(responders, targets[index])
				}
			}
			onFailure(responders, errors.Join(errs...))
		})
	})
}

func (h *Health) checkResponsiveness(peer protocol.PeerID, done func(isResponsive bool)) {
	startedAt := h.reactor.GetNow()
	h.pingPeer(peer, func(isAlive bool) { done(isAlive && h.reactor.GetNow()-startedAt < maxPingDuration) })
}
