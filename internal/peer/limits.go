package peer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"custody/internal/peer/allowance"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

var errPaused = errors.New("the volunteer's limits allow no further traffic")

// limitMonitor counts the traffic of a running peer, and ends its run in time for the volunteer's limits.
type limitMonitor struct {
	peer   *Peer
	limits allowance.Limits

	// These two are also read by events.
	loadLimit, usedByteCount atomic.Int64

	usage, savedUsage allowance.Usage
	countedByteCount  uint64 // The part of this run's traffic that usage includes.
	hasSaveFailed     atomic.Bool
	isSaving          atomic.Bool
	pause             allowance.Pause
}

func newLimitMonitor(p *Peer) *limitMonitor {
	m := &limitMonitor{peer: p, limits: p.config.Settings.GetLimits(), usage: readUsage(p.config, p.disk.Locked)}
	// A peer with a monthly limit accepts nothing until its first check.
	if m.limits.MonthlyTraffic == 0 {
		m.loadLimit.Store(math.MaxInt64)
	}
	return m
}

// readUsage counts a month whose file is unreadable as used up, because any other guess could exceed the limit.
func readUsage(config Config, locked *datadir.Locked) allowance.Usage {
	usage, err := locked.ReadTraffic()
	if limit := config.Settings.MaxMonthlyTraffic; err != nil && limit > 0 {
		config.Logger.Error("this month's traffic is unknown, and counts as used up: delete the file and restart the peer to count from zero", "error", err)
		usage.AddBytes(time.Now(), int64(limit))
		_ = locked.WriteTraffic(usage) // A file that stays unreadable has the same effect at the next start.
	}
	return usage
}

// watchLimits calls beginStop once the peer must hand off, and ends the peer's lifetime once its traffic must end. It returns with that lifetime.
func (m *limitMonitor) watchLimits(beginStop context.CancelFunc) {
	for p := m.peer; m.limits != (allowance.Limits{}) && p.lifetime.Err() == nil; {
		m.checkLimits(beginStop)
		select {
		case <-p.lifetime.Done():
		case <-time.After(allowance.CheckInterval):
		}
	}
}

func (m *limitMonitor) checkLimits(beginStop context.CancelFunc) {
	p, now := m.peer, time.Now()
	var reserve allowance.Reserve
	var epoch time.Duration
	var areLimitsLifted bool
	if !p.host.Run(func() {
		reserve, epoch = m.limits.GetReserve(p.node.Holder.GetStatus().ByteCount, p.node.Holder.GetUplink()), p.table.Orders.GetSettings().Epoch
		areLimitsLifted = p.node.Gossip.GetSelf().State != protocol.PeerActive || p.table.Peers.IsInDanger(p.GetID()) && !p.isEmpty()
	}) {
		return
	}
	m.countTraffic(now)
	m.saveUsageAhead()
	m.loadLimit.Store(m.limits.GetLoadLimit(now, m.usage, epoch))
	if areLimitsLifted {
		return
	}
	if due := m.limits.FindPause(now, m.usage, reserve); due.IncludesTime(now) && !m.pause.IncludesTime(now) {
		p.logger.Info("handing off before a pause", "reason", due.Reason)
		m.pause = due
		beginStop()
	}
	if m.limits.FindPause(now, m.usage, allowance.Reserve{}).IncludesTime(now) {
		p.stop(errPaused)
	}
}

func (m *limitMonitor) countTraffic(now time.Time) {
	statistics := m.peer.host.Endpoint.GetStatistics()
	total := statistics.WireSentByteCount + statistics.WireReceivedByteCount
	m.usage.AddBytes(now, int64(total-m.countedByteCount))
	m.countedByteCount = total
	m.usedByteCount.Store(m.usage.ByteCount)
}

// saveUsageAhead keeps the saved count above the real one, so that a crash can only overstate the traffic.
// It writes in the background, because a hung disk must not stop the checks.
func (m *limitMonitor) saveUsageAhead() {
	lead := m.limits.GetSavedLead()
	isDue := m.usage.Month != m.savedUsage.Month || m.usage.ByteCount+lead/2 > m.savedUsage.ByteCount || m.hasSaveFailed.Load()
	if m.limits.MonthlyTraffic == 0 || !isDue || m.isSaving.Swap(true) {
		return
	}
	saved := allowance.Usage{Month: m.usage.Month, ByteCount: m.usage.ByteCount + lead}
	m.savedUsage = saved
	m.peer.tasks.Go(func() {
		defer m.isSaving.Store(false)
		m.saveUsage(saved)
	})
}

// saveFinalUsage must run after the last connection has closed.
func (m *limitMonitor) saveFinalUsage() {
	if m.limits.MonthlyTraffic > 0 {
		m.countTraffic(time.Now())
		m.saveUsage(m.usage)
	}
}

func (m *limitMonitor) saveUsage(usage allowance.Usage) {
	err := m.peer.checkDisk()
	if err == nil {
		err = m.peer.disk.WriteTraffic(usage)
	}
	if hadFailed := m.hasSaveFailed.Swap(err != nil); err != nil && !hadFailed {
		m.peer.logger.Warn("saving this month's traffic failed, so a restart would undercount it", "error", err)
	}
}

// getAvailableBytes returns the room for copies within the storage and the monthly traffic.
func (p *Peer) getAvailableBytes() int64 {
	return min(p.disk.store.GetAvailableBytes(), max(p.limitMonitor.loadLimit.Load()-p.disk.store.GetBusyBytes(), 0))
}

// chooseLowerRate takes two limits, each of which is zero if it does not apply.
func chooseLowerRate(first, second int64) int64 {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}
