package peer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/units"
	"custody/internal/peer/allowance"
	"custody/internal/peer/control"
	"custody/internal/storage/datadir"
)

var errPaused = errors.New("the volunteer's limits allow no further traffic")

// limitMonitor counts the traffic of a running peer, and ends its run in time for the volunteer's limits or pause.
type limitMonitor struct {
	peer   *Peer
	limits allowance.Limits

	loadLimit atomic.Int64 // Events also read it.
	// unallocatedBytes are those of the admitted streams whose goroutines have not created their batches yet. Only the quota stops those by itself.
	unallocatedBytes atomic.Int64

	isPauseRecorded atomic.Bool
	isPausing       atomic.Bool
	pauseNotices    chan struct{} // Makes watchLimits check at once.

	usageMutex       sync.Mutex // Guards the next two.
	usage            allowance.Usage
	countedByteCount uint64 // The part of this run's traffic that usage includes.

	savedUsage    allowance.Usage
	hasSaveFailed atomic.Bool
	isSaving      atomic.Bool
	pause         allowance.Pause
	// isPauseDeferred means that the limits were lifted during this run's stop. Its reserve may be used up, so only handOffWork ends it.
	isPauseDeferred bool
}

func newLimitMonitor(p *Peer) *limitMonitor {
	m := &limitMonitor{peer: p, limits: p.config.Settings.GetLimits(), usage: readUsage(p.config, p.disk.Locked), pauseNotices: make(chan struct{}, 1)}
	// A peer with a monthly limit accepts nothing until its first check.
	if m.limits.MonthlyTraffic == 0 {
		m.loadLimit.Store(math.MaxInt64)
	}
	return m
}

// readUsage counts a month whose file is unreadable as used up, because any other assumption could exceed the limit.
func readUsage(config Config, locked *datadir.Locked) allowance.Usage {
	usage, err := locked.ReadTraffic()
	if limit := config.Settings.MaxMonthlyTraffic; err != nil && limit > 0 {
		config.Logger.Error("this month's traffic is unknown, and counts as used up: delete the file and restart the peer to count from zero", "error", err)
		usage.AddBytes(time.Now(), int64(limit))
		_ = locked.WriteTraffic(usage) // A file that stays unreadable has the same effect at the next start.
	}
	// A paused peer saves no count, and its next start must know that the clock has shown this month.
	previous := usage
	if usage.AddBytes(time.Now(), 0); usage.ClockMonth != previous.ClockMonth {
		_ = locked.WriteTraffic(usage)
	}
	return usage
}

// watchLimits calls beginStop once the peer must hand off, and ends the peer's lifetime once its traffic must end. It returns with that lifetime.
func (m *limitMonitor) watchLimits(beginStop context.CancelFunc) {
	var ticks <-chan time.Time // A peer without limits needs no timer.
	if m.limits != (allowance.Limits{}) {
		ticks = time.Tick(allowance.CheckInterval)
	}
	for p := m.peer; p.lifetime.Err() == nil; {
		m.checkLimits(beginStop)
		select {
		case <-p.lifetime.Done():
		case <-ticks:
		case <-m.pauseNotices:
		}
	}
}

// setPauseRecorded passes on what the caller has read, because watchLimits must not wait for the disk.
func (m *limitMonitor) setPauseRecorded(isRecorded bool) {
	m.isPauseRecorded.Store(isRecorded)
	if isRecorded {
		select {
		case m.pauseNotices <- struct{}{}:
		default:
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
		areLimitsLifted = p.areLimitsLifted()
	}) {
		return
	}
	usage := m.countTraffic(now)
	m.saveUsageAhead(usage)
	m.loadLimit.Store(m.limits.GetLoadLimit(now, usage, epoch))
	due := m.limits.FindPause(now, usage, reserve)
	if !due.IncludesTime(now) && m.isPauseRecorded.Load() {
		due = allowance.ManualPause
	}
	// Lifted limits delay only the end of the stop. The peer therefore accepts nothing when its danger or alert is cleared.
	if due != (allowance.Pause{}) && due != m.pause && !m.pause.IncludesTime(now) {
		p.logger.Info("handing off before a pause", "reason", due.Reason)
		m.pause = due
		m.isPausing.Store(true)
		beginStop()
	}
	m.isPauseDeferred = m.isPauseDeferred || areLimitsLifted && m.isPausing.Load()
	if !m.isPauseDeferred && m.limits.FindPause(now, usage, allowance.Reserve{}).IncludesTime(now) {
		p.stop(errPaused)
	}
}

func (m *limitMonitor) countTraffic(now time.Time) allowance.Usage {
	m.usageMutex.Lock()
	defer m.usageMutex.Unlock()
	statistics := m.peer.host.Endpoint.GetStatistics()
	total := statistics.WireSentByteCount + statistics.WireReceivedByteCount
	m.usage.AddBytes(now, int64(total-m.countedByteCount))
	m.countedByteCount = total
	return m.usage
}

func (m *limitMonitor) getTraffic() control.Traffic {
	traffic := control.Traffic{Used: units.Size(m.countTraffic(time.Now()).ByteCount), Limit: m.limits.MonthlyTraffic}
	if traffic.Limit > 0 {
		traffic.LoadLimit = units.Size(m.loadLimit.Load())
	}
	return traffic
}

// saveUsageAhead keeps the saved count above the real one, so that a crash can only overstate the traffic.
// It writes in the background, because a hung disk must not stop the checks.
func (m *limitMonitor) saveUsageAhead(usage allowance.Usage) {
	lead := m.limits.GetSavedLead()
	isDue := usage.Month != m.savedUsage.Month || usage.ClockMonth != m.savedUsage.ClockMonth || usage.ByteCount+lead/2 > m.savedUsage.ByteCount || m.hasSaveFailed.Load()
	if m.limits.MonthlyTraffic == 0 || !isDue || m.isSaving.Swap(true) {
		return
	}
	saved := usage
	saved.ByteCount += lead
	m.savedUsage = saved
	m.peer.tasks.Go(func() {
		defer m.isSaving.Store(false)
		m.saveUsage(saved)
	})
}

// saveFinalUsage must run after the last connection has closed.
func (m *limitMonitor) saveFinalUsage() { m.saveUsage(m.countTraffic(time.Now())) }

// saveUnlimitedUsage saves a count that only informs the volunteer. With a limit, it would overwrite the lead of saveUsageAhead.
func (m *limitMonitor) saveUnlimitedUsage() {
	if m.limits.MonthlyTraffic == 0 {
		m.saveUsage(m.countTraffic(time.Now()))
	}
}

func (m *limitMonitor) saveUsage(usage allowance.Usage) {
	err := m.peer.checkDisk()
	if err == nil {
		err = m.peer.disk.WriteTraffic(usage)
	}
	if hadFailed := m.hasSaveFailed.Swap(err != nil); err != nil && !hadFailed && m.limits.MonthlyTraffic > 0 {
		m.peer.logger.Warn("saving this month's traffic failed, so a restart would undercount it", "error", err)
	}
}

// getAvailableBytes returns the space for copies within the storage and the monthly traffic.
func (p *Peer) getAvailableBytes() int64 {
	remainingLoad := p.limitMonitor.loadLimit.Load() - p.limitMonitor.unallocatedBytes.Load() // It falls only after the busy bytes have grown.
	return min(p.disk.store.GetAvailableBytes(), max(remainingLoad-p.disk.store.GetBusyBytes(), 0))
}

// chooseLowerRate takes two limits, each of which is zero if it does not apply.
func chooseLowerRate(first, second int64) int64 {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}
