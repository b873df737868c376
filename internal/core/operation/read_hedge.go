package operation

import (
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// cacheCheckDelay is the wait for a cached holder after which a read asks a witness whether the object has moved.
	cacheCheckDelay = 400 * time.Millisecond
	// With NoWait, a party that is known to be away gets noWaitPeriod to answer nevertheless.
	noWaitPeriod        = 900 * time.Millisecond
	noWaitCheckInterval = 100 * time.Millisecond
)

var errHolderChanged = protocol.NewError(protocol.CodeSuperseded, "a witness names another holder")

// checkCachedHolder keeps an absent holder, or a former one that is switched off, from delaying the read until a ping fails.
func (r *holderRead) checkCachedHolder() {
	running := r.monitor
	if running == nil {
		return
	}
	routing.Call(r.client.router, r.group, &protocol.Locate{Object: r.options.Object}, r.retrier.getRemaining(), func(location *protocol.Location, err error) {
		if err != nil || r.done == nil || r.monitor != running {
			return
		}
		r.location = *location
		r.client.recordLocation(location)
		if location.Holder != 0 && location.Holder != r.peer {
			running.cancelExchange(errHolderChanged)
		} else if r.isPeerAbsent() {
			r.client.CheckPresence(r.peer, protocol.ObjectID{}, func(err error) {
				if err != nil && r.done != nil && r.monitor == running {
					running.cancelExchange(err)
				}
			})
		}
	})
}

// refuseIfAway ends a read with NoWait if the party that it depends on is known to be away or overloaded.
func (r *holderRead) refuseIfAway() {
	switch holder := r.location.Holder; {
	case r.location.IsHolderAbsent || holder != 0 && r.client.isSuspect(holder):
		r.abortOpen(protocol.NewError(protocol.CodeHolderUnreachable, "holder %s is known to be unreachable", holder), r.failOpen)
	case r.location.LacksLeader || r.client.router.IsMajorityUnreachable(r.group):
		r.abortOpen(protocol.NewError(protocol.CodeNoMajority, "group %d is known to have no reachable witness majority", r.group), r.failOpen)
	case r.state == awaitingSlot || r.state == awaitingRetry && protocol.GetCode(r.lastError) == protocol.CodeOverloaded:
		r.abortOpen(r.describeWait(), r.failOpen)
	default:
		r.noWaitTimer.Reset(noWaitCheckInterval)
	}
}
