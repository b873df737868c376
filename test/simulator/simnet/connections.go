package simnet

import (
	"errors"
	"time"

	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// With World.ModelsConnections, envelopes follow the rules of package transport:
//
//   - The first envelope to a peer waits for a handshake of two round trips, in which both processes must run. A dial that gets
//     no answer fails every call to that peer, and so does each further envelope during the backoff.
//   - A connection ends when it is idle, and breaks when its bytes stay unacknowledged. It carries the replies to its own requests only.
//   - A peer cannot send a request to a client.
//   - Without a control connection, offers to one peer run in turn on a data connection. A dial ends with its offer.

// synInterval is the pause between the attempts of one dial.
const synInterval = time.Second

var (
	errDialFailed = errors.New("dial failed")
	errOfferLost  = errors.New("the data connection of an offer failed")
)

// connection is a control connection. Both of its processes share it.
type connection struct {
	ends     [2]*Process
	usedAt   time.Duration
	isBroken bool
}

// link is a process's state for one destination.
type link struct {
	current      *connection
	waiting      []func(*connection) // Not empty during a dial.
	failureCount int
	retryAt      time.Duration

	offers     []queuedOffer // The first is running.
	dataTarget *Process      // The other end of the idle data connection, or nil.
	dataUsedAt time.Duration
}

type queuedOffer struct {
	packet
	deadline time.Duration // Zero for none.
}

func (p *Process) getLink(peer protocol.PeerID) *link {
	if p.links[peer] == nil {
		p.links[peer] = &link{}
	}
	return p.links[peer]
}

// getConnection returns nil unless p has an open control connection to peer.
func (p *Process) getConnection(peer protocol.PeerID) *connection {
	l := p.links[peer]
	if l == nil || l.current == nil || l.current.isBroken || p.world.now-l.current.usedAt >= transport.DefaultIdleTimeout {
		return nil
	}
	return l.current
}

func (c *connection) getRemote(local *Process) *Process {
	if c.ends[0] == local {
		return c.ends[1]
	}
	return c.ends[0]
}

func (p *Process) sendOnLink(sent packet) {
	l, c := p.getLink(sent.destination), p.getConnection(sent.destination)
	switch {
	case c != nil && (p.IsRevoked == nil || !p.IsRevoked(sent.destination)):
		p.sendOnConnection(c, sent)
	case transport.IsHandoffOffer(sent.envelope.Body.Message) && len(l.waiting) == 0:
		p.queueOffer(l, sent)
	default:
		l.waiting = append(l.waiting, func(c *connection) { p.sendOnConnection(c, sent) })
		if len(l.waiting) == 1 {
			p.connectLink(sent.destination, l)
		}
	}
}

func (p *Process) connectLink(peer protocol.PeerID, l *link) {
	finishDial := func(target *Process) {
		waiting, c := l.waiting, p.getConnection(peer)
		l.waiting = nil
		if c == nil && target == nil {
			p.Reactor.ReportDisconnect(peer, errDialFailed)
			return
		}
		if c == nil {
			c = &connection{ends: [2]*Process{p, target}, usedAt: p.world.now}
			p.adoptConnection(c)
			target.adoptConnection(c)
		}
		for _, send := range waiting {
			send(c)
		}
	}
	if p.world.now < l.retryAt {
		p.Post(0, func() { finishDial(nil) })
		return
	}
	p.runHandshake(peer, transport.DefaultDialTimeout, func(target *Process) {
		if target == nil {
			l.retryAt = p.world.now + transport.RedialBackoff.GetDelay(l.failureCount)
			l.failureCount++
		}
		finishDial(target)
	})
}

// adoptConnection makes c carry the requests of p, unless the other end serves none.
func (p *Process) adoptConnection(c *connection) {
	remote := c.getRemote(p)
	p.addConnection(remote)
	if remote.Caller.Role == protocol.RolePeer && !p.isCrashed {
		l := p.getLink(remote.Caller.ID)
		l.current, l.failureCount, l.retryAt = c, 0, 0
	}
}

// runHandshake passes the process of peer to done, or nil after a refusal or timeout. done runs as an event of p.
func (p *Process) runHandshake(peer protocol.PeerID, timeout time.Duration, done func(*Process)) {
	w, self := p.world, p.Caller.ID
	isFinished := false
	finishHandshake := func(target *Process) {
		if !isFinished {
			isFinished = true
			done(target)
		}
	}
	var sendSYN func()
	sendSYN = func() {
		if isFinished {
			return
		}
		target, roundTrip := p.redialLink(peer), w.DrawDelay(self, peer)+w.DrawDelay(peer, self)
		switch {
		case w.IsCut(self, peer) || w.IsCut(peer, self) || target == nil && !p.isRefusedBy(peer):
			p.Post(synInterval, sendSYN)
		case target == nil:
			p.Post(roundTrip, func() { finishHandshake(nil) })
		default:
			target.Post(roundTrip*3/2, func() { p.Post(roundTrip/2, func() { finishHandshake(target) }) })
		}
	}
	sendSYN()
	p.Post(timeout, func() { finishHandshake(nil) })
}

// redialLink is Dial for a process that has no connection to peer.
func (p *Process) redialLink(peer protocol.PeerID) *Process {
	target := p.Dial(peer)
	if target == nil || target.Caller.Role != protocol.RolePeer || !p.hasPathTo(target) {
		return nil
	}
	return target
}

// sendOnConnection sends a request or a reply.
func (p *Process) sendOnConnection(c *connection, sent packet) {
	if c.isBroken {
		return
	}
	w, target := p.world, c.getRemote(p)
	c.usedAt = w.now
	isUnacknowledged := func() bool {
		return target.isCrashed || w.IsCut(p.Caller.ID, target.Caller.ID) || w.IsCut(target.Caller.ID, p.Caller.ID)
	}
	// A restarted host resets the connection at once.
	timeout := transport.RetransmissionTimeout
	if target.isCrashed && w.processes[sent.destination] != nil && !w.IsCut(p.Caller.ID, sent.destination) {
		timeout = 2 * w.GetLatency(p.Caller.ID, sent.destination)
	}
	if isUnacknowledged() {
		w.Schedule(timeout, func() {
			if isUnacknowledged() {
				c.breakConnection()
			}
		})
	}
	p.transmitPacket(target, sent, func(reply packet) { target.sendOnConnection(c, reply) })
}

func (c *connection) breakConnection() {
	if c.isBroken {
		return
	}
	c.isBroken = true
	for _, end := range c.ends {
		peer := c.getRemote(end).Caller.ID
		end.Post(0, func() {
			if l := end.links[peer]; l != nil && l.current == c {
				l.current = nil
				end.Reactor.ReportDisconnect(peer, errConnectionClosed)
			}
		})
	}
}

func (p *Process) queueOffer(l *link, sent packet) {
	if len(l.offers) == transport.MaxQueuedOfferCount {
		return
	}
	offer := queuedOffer{packet: sent}
	if sent.envelope.Timeout != 0 {
		offer.deadline = p.world.now + sent.envelope.Timeout
	}
	l.offers = append(l.offers, offer)
	if len(l.offers) == 1 {
		p.startOffer(l)
	}
}

// startOffer gets a data connection for the first offer of l.
func (p *Process) startOffer(l *link) {
	w, offer, timeout := p.world, l.offers[0], transport.DefaultDialTimeout
	if offer.deadline != 0 {
		timeout = min(timeout, offer.deadline-w.now)
	}
	switch {
	case timeout <= 0:
		p.finishOffer(l, nil)
	case l.dataTarget != nil && !l.dataTarget.isCrashed && w.now-l.dataUsedAt < transport.DefaultIdleTimeout:
		p.exchangeOffer(l, l.dataTarget)
	default:
		p.runHandshake(offer.destination, timeout, func(target *Process) {
			switch {
			case target != nil:
				p.exchangeOffer(l, target)
			case offer.deadline != 0 && w.now >= offer.deadline:
				p.finishOffer(l, nil)
			default:
				p.finishOffer(l, errDialFailed)
			}
		})
	}
}

func (p *Process) exchangeOffer(l *link, target *Process) {
	w, offer := p.world, l.offers[0].packet
	isFinished := false
	finishExchange := func(err error) {
		if !isFinished {
			isFinished = true
			if err == nil {
				l.dataTarget, l.dataUsedAt = target, w.now
			}
			p.finishOffer(l, err)
		}
	}
	l.dataTarget = nil
	offer.maxReplyDelay = transport.MaxOfferReplyDelay
	// A withdrawal has a reply here too, which only ends the exchange.
	if offer.envelope.Call == 0 {
		p.Post(2*w.GetLatency(p.Caller.ID, target.Caller.ID), func() { finishExchange(nil) })
	}
	timeout := transport.MaxReplyDelay
	isSent := p.transmitPacket(target, offer, func(reply packet) {
		reply.onArrival = func() { finishExchange(nil) }
		if !isFinished {
			target.transmitPacket(p, reply, nil)
		}
	})
	if !isSent {
		timeout = transport.RetransmissionTimeout
	}
	p.Post(timeout, func() { finishExchange(errOfferLost) })
}

// finishOffer starts the next offer. A failure discards those behind it.
func (p *Process) finishOffer(l *link, err error) {
	peer := l.offers[0].destination
	l.offers = l.offers[1:]
	if err == nil {
		if len(l.offers) > 0 {
			p.startOffer(l)
		}
		return
	}
	l.offers = nil
	if p.getConnection(peer) == nil && len(l.waiting) == 0 {
		p.Reactor.ReportDisconnect(peer, err)
	}
}
