// Package writemeter measures how fast a disk makes transfers durable, and how long its queue is. It reads no clock.
package writemeter

import (
	"math"
	"slices"
	"time"
)

const (
	// syncCost is the fixed cost of one sync, in bytes. Without it, the rate of small transfers would say nothing about large ones.
	syncCost = 64 << 10
	// halfLife lets the rate follow a disk whose cache has just filled, as that of an SMR drive does.
	halfLife = 2 * time.Second
	// assumedRate applies until the first sync has ended.
	assumedRate = 20 << 20
)

// GetCost returns the work of making byteCount bytes durable, in the unit of Load.Rate.
func GetCost(byteCount int64) float64 { return float64(byteCount + syncCost) }

// Load is the state of a disk.
type Load struct {
	// Rate is the cost that the disk completes in each second in which a sync runs. It is positive.
	// Concurrent syncs share their work, so it is only a lower bound of the disk's capacity.
	Rate float64
	// Delay is the time that the running syncs need at Rate, or the age of the oldest if that is greater.
	Delay time.Duration
	// RecentCost is the cost that the disk has completed in about the last three seconds.
	RecentCost float64
}

// Meter is not safe for concurrent use. Each parameter now is the time since one origin, and must not decrease.
type Meter struct {
	startTimes  []time.Duration // Of the running syncs, oldest first.
	pendingCost float64
	busySince   time.Duration // The start of the busy time that busySeconds lacks.
	completedAt time.Duration
	// Both grow only at the end of a sync, and decay together. Otherwise syncs that end together would overstate the rate.
	completedCost, busySeconds float64
}

// BeginSync records the start of a sync of byteCount bytes. The caller must call endSync once, also after a failure.
func (m *Meter) BeginSync(now time.Duration, byteCount int64) (endSync func(now time.Duration)) {
	if len(m.startTimes) == 0 {
		m.busySince = now
	}
	startedAt, cost := now, GetCost(byteCount)
	m.startTimes, m.pendingCost = append(m.startTimes, startedAt), m.pendingCost+cost
	return func(now time.Duration) {
		index := slices.Index(m.startTimes, startedAt)
		m.startTimes, m.pendingCost = slices.Delete(m.startTimes, index, index+1), m.pendingCost-cost
		weight := m.getWeight(now)
		m.completedCost, m.busySeconds = weight*m.completedCost+cost, weight*m.busySeconds+(now-m.busySince).Seconds()
		m.busySince, m.completedAt = now, now
	}
}

// getWeight returns the share of the completed syncs that still counts at now.
func (m *Meter) getWeight(now time.Duration) float64 {
	return math.Exp2(-(now - m.completedAt).Seconds() / halfLife.Seconds())
}

// GetLoad returns the state of the disk at now.
func (m *Meter) GetLoad(now time.Duration) Load {
	load := Load{Rate: assumedRate}
	if m.completedCost > 0 {
		load.Rate = m.completedCost / max(m.busySeconds, time.Microsecond.Seconds())
		load.RecentCost = m.getWeight(now) * m.completedCost
	}
	if len(m.startTimes) > 0 {
		load.Delay = max(now-m.startTimes[0], load.GetDuration(m.pendingCost))
	}
	return load
}

// GetDuration returns the time that the disk needs for cost, up to an hour.
func (l Load) GetDuration(cost float64) time.Duration {
	return time.Duration(min(cost/l.Rate, time.Hour.Seconds()) * float64(time.Second))
}
