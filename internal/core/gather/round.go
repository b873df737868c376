package gather

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// minQuietPeriod is the least time without a reply after which a round gives up its last calls.
const minQuietPeriod = 300 * time.Millisecond

// round is a set of concurrent calls. Among many targets a few are always silent, so it does not wait for their timeouts:
// once most calls have ended, it waits for the next reply only as long as the slowest one has taken.
type round struct {
	*service
	timer                              *reactor.Timer
	callCount, waitingCount, doneCount int
	deadline                           reactor.Instant
	quietPeriod                        time.Duration
	done                               func()
	hasEnded                           bool
}

func (s *service) newRound() *round {
	r := &round{service: s, deadline: s.Reactor.GetNow() + callTimeout, quietPeriod: minQuietPeriod}
	r.timer = s.Reactor.NewTimer(func() {
		r.hasEnded = true
		r.done()
	})
	return r
}

// callTarget runs callback only while the round lasts. callback may add calls.
func callTarget[Reply protocol.Message](r *round, peer protocol.PeerID, request *protocol.DelegatedRequest, callback func(Reply, error)) {
	r.callCount++
	r.waitingCount++
	r.calls.EnqueueCall(reactor.PriorityLow, func(releaseSlot func()) {
		if r.waitingCount--; r.hasEnded {
			releaseSlot()
			return
		}
		startedAt := r.Reactor.GetNow()
		reactor.Call(r.Reactor, peer, request, callTimeout, func(reply Reply, err error) {
			if releaseSlot(); !r.hasEnded {
				r.doneCount, r.quietPeriod = r.doneCount+1, max(r.quietPeriod, r.Reactor.GetNow()-startedAt)
				callback(reply, err)
				r.scheduleEnd()
			}
		})
	})
}

// awaitEnd must follow the first calls within the same event.
func (r *round) awaitEnd(done func()) {
	r.done = done
	r.scheduleEnd()
}

// endEarly gives up the remaining calls.
func (r *round) endEarly() { r.deadline = r.Reactor.GetNow() }

func (r *round) scheduleEnd() {
	delay := r.deadline - r.Reactor.GetNow()
	if r.doneCount == r.callCount {
		delay = 0
	} else if r.waitingCount == 0 && 2*r.doneCount >= r.callCount {
		delay = min(delay, r.quietPeriod)
	}
	r.timer.Reset(max(delay, 0))
}
