package holder

import "time"

const (
	awaitDelay = 300 * time.Millisecond
	// A heal unblocks the groups of all peers at once. A group's rotation resumes at random within these
	// shares of the outage and of the epoch, so that reads and elections recover first.
	resumeOutageShare = 0.2
	resumeEpochShare  = 0.02
)

// recordGroupResult tracks whether a group is answering. A blocked group gets no request except that of awaitGroup.
func (h *Holder) recordGroupResult(g *group, err error) {
	now, wasBlocked := h.reactor.GetNow(), g.isBlocked
	if g.isBlocked = err != nil; g.isBlocked {
		if g.hints = nil; !wasBlocked {
			g.blockedAt = now
		}
		h.awaitGroup(g)
		return
	}
	if g.answeredAt = now; wasBlocked {
		h.resumeGroup(g)
	}
}

func (h *Holder) awaitGroup(g *group) {
	if g.isAwaited || len(g.batches) == 0 {
		return
	}
	g.isAwaited = true
	h.reactor.RunAfter(h.reactor.AddJitter(h.reactor.ScaleTimeout(awaitDelay)), func() {
		h.enqueueGroupCall(g, func(done func()) {
			h.router.AwaitGroup(g.id, func(err error) {
				g.isAwaited = false
				done()
				h.recordGroupResult(g, err)
			})
		})
	})
}

func (h *Holder) resumeGroup(g *group) {
	now := h.reactor.GetNow()
	maxDelay := min(float64(now-g.blockedAt)*resumeOutageShare, float64(h.scheduler.epoch)*resumeEpochShare)
	g.resumeAt = now + time.Duration(h.reactor.Random.Float64()*maxDelay)
	g.checkTimer.RunWithin(0)
	h.requestScheduling()
}

func (h *Holder) countBlockedGroups() int {
	count := 0
	for _, g := range h.inventory.groups {
		if g.isBlocked {
			count++
		}
	}
	return count
}
