package witness

import (
	"time"

	"custody/internal/core/reactor"
)

// A peer of a small archive leads dozens of groups, and one stop or danger concerns most of them. Their probes, snapshots and
// elections share the control connections with heartbeats. Started together on a slow uplink, they time out and are repeated.
const (
	// changeSlotCount groups of one leader, divided by the slowdown, replace a witness or transfer their leadership at a time.
	changeSlotCount = 8
	// After changeSlotTimeout a change no longer delays the others, because it probably waits for a silent peer.
	changeSlotTimeout = 2 * time.Second
)

// changeSlot is one group's claim on the queue that the leaderships of a peer share.
type changeSlot struct {
	queue     *reactor.CallQueue
	isWaiting bool
	isUsed    bool   // A change has begun since the slot was granted.
	release   func() // Nil unless the group has the slot.
}

// takeChangeSlot reports whether the group may begin a change now. Otherwise repairGroup runs once it may.
func (r *repairer) takeChangeSlot(priority reactor.Priority) bool {
	slot := &r.slot
	if slot.isUsed {
		r.releaseChangeSlot()
	}
	if slot.release == nil && !slot.isWaiting {
		isDelayed := false
		slot.isWaiting = true
		slot.queue.EnqueueCall(priority, func(release func()) {
			if slot.isWaiting, slot.release = false, release; isDelayed {
				r.reactor.Defer(r.repairGroup)
			}
		})
		isDelayed = true
	}
	slot.isUsed = slot.release != nil
	return slot.isUsed
}

func (r *repairer) releaseChangeSlot() {
	if r.slot.release != nil {
		r.slot.release()
	}
	r.slot.release, r.slot.isUsed = nil, false
}

// releaseIdleChangeSlot keeps the slot while messages of the change are due. A learner that only hands off its copies needs none.
func (r *repairer) releaseIdleChangeSlot() {
	if r.slot.release == nil {
		return
	}
	isChanging := r.recruiting.isRunning || r.reactor.GetNow() < r.nextStepTime
	for _, member := range r.leader.GetGroupConfig().Members {
		isChanging = isChanging || r.leader.IsCurrent() && member.IsLearner && !r.leader.IsCaughtUp(member)
	}
	if !r.leader.IsCurrent() || !r.slot.isUsed || !isChanging {
		r.releaseChangeSlot()
	}
}
