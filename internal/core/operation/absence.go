package operation

import (
	"cmp"
	"errors"
	"maps"
	"slices"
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
	// maxAbsenceWait is the wait for the ping of a peer that has just failed. A refusal, with the group's confirmation, then takes under a second.
	maxAbsenceWait = 750 * time.Millisecond
	// A peer that a witness lists as absent gets the time of a handshake and a reply: listedWaitFactor typical latencies, and at least minAbsenceWait.
	listedWaitFactor = 4
	minAbsenceWait   = 20 * time.Millisecond
	// recentAbsenceAge is the age up to which evidence shortens the wait for a ping.
	// A peer with older evidence may have returned, and a new connection to it can take seconds.
	recentAbsenceAge = 3 * time.Second
	// maxListingDelay is the time in which the return of a peer reaches the directories of the witnesses.
	maxListingDelay = time.Minute
	// healPeriod follows the return of a peer that no witness had listed. A split may have healed, after which
	// the other absent peers are up but slow, so no evidence shortens a wait.
	healPeriod = 15 * time.Second
	// suspicionPeriod is how long a peer whose data connection failed stays suspect.
	suspicionPeriod = 30 * time.Second
	// maxAvoidCount bounds the list of receivers that a store asks the leader to avoid.
	maxAvoidCount = 32
)

var errPeerAbsent = errors.New("it answers no ping")

// presenceCheck is the running ping that all callers of CheckPresence for one peer share.
type presenceCheck struct {
	callbacks []func(error)
	timer     *reactor.Timer // Ends the wait for an absent peer. The ping continues, so that its return is noticed at once.
	err       error          // Not nil once the timer has expired.
}

// absence has the times until which each kind of evidence about a peer is recent.
// Evidence only orders choices and shortens waits: no read is refused without an unanswered request.
type absence struct {
	suspectUntil  reactor.Instant // An exchange has failed. An answered ping does not end this, because the peer's disk may hang.
	failedUntil   reactor.Instant // A ping has failed, or all attempts of a read.
	listedUntil   reactor.Instant // A witness lists the peer as absent.
	returnedUntil reactor.Instant // The peer has answered after an absence, so a listing may be outdated.
}

// updateAbsence discards the expired records before it adds one.
func (c *Client) updateAbsence(peer protocol.PeerID, update func(evidence *absence, now reactor.Instant)) {
	now := c.reactor.GetNow()
	evidence, isRecorded := c.absences[peer]
	if !isRecorded {
		maps.DeleteFunc(c.absences, func(other protocol.PeerID, recorded absence) bool {
			return !c.isAbsent(other) && max(recorded.suspectUntil, recorded.returnedUntil) <= now
		})
	}
	update(&evidence, now)
	c.absences[peer] = evidence
}

// recordExchangeError makes peer suspect if err has CodeUnreachable, so that a paused peer delays one operation and not each of them.
func (c *Client) recordExchangeError(peer protocol.PeerID, err error) {
	if protocol.GetCode(err) == protocol.CodeUnreachable {
		c.updateAbsence(peer, func(evidence *absence, now reactor.Instant) { evidence.suspectUntil = now + suspicionPeriod })
	}
}

func (c *Client) markAbsent(peer protocol.PeerID) {
	c.updateAbsence(peer, func(evidence *absence, now reactor.Instant) { evidence.failedUntil = now + recentAbsenceAge })
}

func (c *Client) recordLocation(location *protocol.Location) {
	if location.IsHolderAbsent {
		c.markListed(location.Holder)
	}
}

func (c *Client) markListed(peer protocol.PeerID) {
	c.updateAbsence(peer, func(evidence *absence, now reactor.Instant) { evidence.listedUntil = now + recentAbsenceAge })
}

func (c *Client) recordAnswer(peer protocol.PeerID) {
	if !c.isAbsent(peer) {
		return
	}
	evidence, now := c.absences[peer], c.reactor.GetNow()
	if evidence.listedUntil == 0 {
		c.healingUntil = now + healPeriod
	}
	c.absences[peer] = absence{suspectUntil: evidence.suspectUntil, returnedUntil: now + maxListingDelay}
}

// isSuspect reports whether stores avoid peer, and reads ask the witnesses before they ask it.
func (c *Client) isSuspect(peer protocol.PeerID) bool {
	return c.reactor.GetNow() < c.absences[peer].suspectUntil
}

// listSuspects returns the latest suspects, the oldest first.
func (c *Client) listSuspects() (peers []protocol.PeerID) {
	now := c.reactor.GetNow()
	for peer, evidence := range c.absences {
		if now < evidence.suspectUntil {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, func(left, right protocol.PeerID) int {
		return cmp.Or(cmp.Compare(c.absences[left].suspectUntil, c.absences[right].suspectUntil), cmp.Compare(left, right))
	})
	return limitAvoidedPeers(peers)
}

// limitAvoidedPeers returns the last maxAvoidCount peers. An append to the result copies it.
func limitAvoidedPeers(peers []protocol.PeerID) []protocol.PeerID {
	return slices.Clip(peers[max(0, len(peers)-maxAvoidCount):])
}

func (c *Client) isAbsent(peer protocol.PeerID) bool {
	evidence := c.absences[peer]
	recentUntil := max(evidence.listedUntil, evidence.failedUntil)
	return recentUntil != 0 && c.reactor.GetNow() < recentUntil+absenceLifetime
}

func (c *Client) isAbsentOrSuspect(peer protocol.PeerID) bool {
	return c.isAbsent(peer) || c.isSuspect(peer)
}

// isStillAbsent is isAbsent for a peer that has not answered recently. The listing of one that has is probably outdated.
// After a heal, so is the failure of one that no witness lists, and its ping costs far less than a decoding read.
func (c *Client) isStillAbsent(peer protocol.PeerID) bool {
	evidence, now := c.absences[peer], c.reactor.GetNow()
	hasProbablyReturned := now < c.healingUntil && evidence.listedUntil == 0
	return c.isAbsent(peer) && (evidence.returnedUntil <= now || evidence.failedUntil != 0) && !hasProbablyReturned
}

// getPresenceWait returns how long callers wait for a ping that was sent at requestedAt.
func (c *Client) getPresenceWait(peer protocol.PeerID, requestedAt reactor.Instant) time.Duration {
	switch evidence, longest := c.absences[peer], c.reactor.ScaleTimeout(maxAbsenceWait); {
	case c.reactor.GetNow() < c.healingUntil:
		return c.healingUntil - requestedAt
	case evidence.listedUntil > requestedAt && evidence.returnedUntil <= requestedAt:
		return min(max(listedWaitFactor*c.reactor.GetLatency(), minAbsenceWait), longest)
	case max(evidence.listedUntil, evidence.failedUntil) > requestedAt:
		return longest
	default:
		return absenceLifetime // The timeout of the ping ends the wait.
	}
}

// CheckPresence passes nil to done once peer answers a ping, or an error with CodeUnreachable.
// heldObject, unless it is zero, is an object of peer, whose witnesses are asked whether they list its holder as absent.
func (c *Client) CheckPresence(peer protocol.PeerID, heldObject protocol.ObjectID, done func(error)) {
	if check := c.presenceChecks[peer]; check != nil {
		if check.err != nil && c.reactor.GetNow() >= c.healingUntil {
			done(check.err)
		} else {
			check.callbacks = append(check.callbacks, done)
		}
		return
	}
	check := &presenceCheck{callbacks: []func(error){done}}
	requestedAt := c.reactor.GetNow()
	updateWait := func() {
		if remaining := requestedAt + c.getPresenceWait(peer, requestedAt) - c.reactor.GetNow(); remaining > 0 {
			check.timer.Reset(remaining)
		} else {
			check.reportResult(ClassifyError(protocol.CodeUnreachable, errPeerAbsent, "peer %s is absent", peer))
		}
	}
	check.timer, c.presenceChecks[peer] = c.reactor.NewTimer(updateWait), check
	updateWait()
	c.sendPresencePing(peer, check, requestedAt+presenceTimeout, true)
	if c.absences[peer].listedUntil <= requestedAt && heldObject != (protocol.ObjectID{}) {
		routing.Call(c.router, c.getGroup(heldObject), &protocol.Locate{Object: heldObject}, presenceTimeout, func(location *protocol.Location, err error) {
			if err == nil && c.presenceChecks[peer] == check {
				c.recordLocation(location)
				updateWait()
			}
		})
	}
}

// sendPresencePing repeats a failed ping once, because its connection or dial may predate a restart or a new address of the peer.
func (c *Client) sendPresencePing(peer protocol.PeerID, check *presenceCheck, deadline reactor.Instant, mayRepeat bool) {
	reactor.Call(c.reactor, peer, &protocol.Ping{}, deadline-c.reactor.GetNow(), func(_ *protocol.Done, err error) {
		switch code := protocol.GetCode(err); {
		case err == nil || code == protocol.CodeOverloaded || code == protocol.CodeDenied: // A refusal is an answer.
			err = nil
			c.recordAnswer(peer)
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
