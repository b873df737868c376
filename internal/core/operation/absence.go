package operation

import (
	"errors"
	"maps"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// presenceTimeout is the timeout of the ping that finds out whether a peer is absent.
	presenceTimeout = 5 * time.Second
	// absenceLifetime is the time after its last evidence at which an absence is discarded.
	absenceLifetime = 10 * time.Minute
	// absenceWait is the wait for the ping of an absent peer. A refusal, with the group's confirmation, then takes under a second.
	absenceWait = 750 * time.Millisecond
	// recentAbsenceAge is the age up to which evidence shortens the wait for a ping to absenceWait.
	// A peer with older evidence may have returned, and a new connection to it can take seconds.
	recentAbsenceAge = 3 * time.Second
)

var errPeerAbsent = errors.New("it answers no ping")

// presenceCheck is the running ping that all callers of CheckPresence for one peer share.
type presenceCheck struct {
	callbacks []func(error)
	timer     *reactor.Timer // Ends the wait for an absent peer. The ping continues, so that its return is noticed at once.
	err       error          // Not nil once the timer has expired.
}

// markAbsent records that a witness lists peer as absent, or that it has not answered this client.
// That only shortens the wait for the peer: no read is refused without an unanswered ping.
func (c *Client) markAbsent(peer protocol.PeerID) {
	if _, isMarked := c.absences[peer]; !isMarked {
		maps.DeleteFunc(c.absences, func(marked protocol.PeerID, _ reactor.Instant) bool { return !c.isAbsent(marked) })
	}
	c.absences[peer] = c.reactor.GetNow()
}

func (c *Client) isAbsent(peer protocol.PeerID) bool {
	return c.isMarkedAfter(peer, c.reactor.GetNow()-absenceLifetime)
}

func (c *Client) isMarkedAfter(peer protocol.PeerID, instant reactor.Instant) bool {
	markedAt, isMarked := c.absences[peer]
	return isMarked && markedAt > instant
}

func (c *Client) recordLocation(location *protocol.Location) {
	if location.IsHolderAbsent {
		c.markAbsent(location.Holder)
	}
}

// CheckPresence passes nil to done once peer answers a ping, or an error with CodeUnreachable.
// heldObject, unless it is zero, is an object of peer, whose witnesses are asked whether they list its holder as absent.
func (c *Client) CheckPresence(peer protocol.PeerID, heldObject protocol.ObjectID, done func(error)) {
	if check := c.presenceChecks[peer]; check != nil {
		if check.err != nil {
			done(check.err)
		} else {
			check.callbacks = append(check.callbacks, done)
		}
		return
	}
	check := &presenceCheck{callbacks: []func(error){done}}
	requestedAt := c.reactor.GetNow()
	check.timer = c.reactor.RunAfter(c.reactor.ScaleTimeout(absenceWait), func() {
		if c.isMarkedAfter(peer, requestedAt-recentAbsenceAge) {
			check.reportResult(ClassifyError(protocol.CodeUnreachable, errPeerAbsent, "peer %s is absent", peer))
		} else {
			check.timer.Reset(noWaitCheckInterval)
		}
	})
	c.presenceChecks[peer] = check
	c.sendPresencePing(peer, check, requestedAt+presenceTimeout, c.reactor.IsConnected(peer))
	if !c.isMarkedAfter(peer, requestedAt-recentAbsenceAge) && heldObject != (protocol.ObjectID{}) {
		routing.Call(c.router, c.getGroup(heldObject), &protocol.Locate{Object: heldObject}, presenceTimeout, func(location *protocol.Location, err error) {
			if err == nil && c.presenceChecks[peer] == check {
				c.recordLocation(location)
			}
		})
	}
}

// sendPresencePing repeats a ping that fails on an open connection, which may predate a restart of the peer.
func (c *Client) sendPresencePing(peer protocol.PeerID, check *presenceCheck, deadline reactor.Instant, mayRepeat bool) {
	reactor.Call(c.reactor, peer, &protocol.Ping{}, deadline-c.reactor.GetNow(), func(_ *protocol.Done, err error) {
		switch code := protocol.GetCode(err); {
		case err == nil || code == protocol.CodeOverloaded || code == protocol.CodeDenied: // A refusal is an answer.
			err = nil
			delete(c.absences, peer)
		case mayRepeat && c.reactor.GetNow() < deadline:
			c.sendPresencePing(peer, check, deadline, false)
			return
		default:
			err = ClassifyError(protocol.CodeUnreachable, errPeerAbsent, "%v", err)
			c.markAbsent(peer)
		}
		delete(c.presenceChecks, peer)
		check.reportResult(err)
	})
}

func (p *presenceCheck) reportResult(err error) {
	callbacks := p.callbacks
	p.callbacks, p.err = nil, err
	p.timer.Stop()
	for _, callback := range callbacks {
		callback(err)
	}
}
