package simnet

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"custody/internal/protocol"
)

// Conditions describes the network. With zero probabilities, each link is reliable and ordered.
type Conditions struct {
	// MaxLatency bounds the one-way latency, which is a constant of each pair of identities.
	MaxLatency           time.Duration
	LossProbability      float64
	DuplicateProbability float64
	// DelayProbability is the share of messages that take up to MaxDelay longer, so that later ones overtake them.
	DelayProbability float64
	MaxDelay         time.Duration
	// DisconnectProbability is the share of messages whose sender is told that the connection broke.
	// The message may still arrive.
	DisconnectProbability float64
}

const minLatency = 500 * time.Microsecond

var errConnectionClosed = errors.New("connection closed")

// GetLatency returns the one-way latency between two identities on idle links.
func (w *World) GetLatency(from, to protocol.PeerID) time.Duration {
	return minLatency + time.Duration(mixBits(uint64(from^to))%uint64(w.Conditions.MaxLatency+1))
}

// DrawDelay returns the time that one message takes between two identities.
func (w *World) DrawDelay(from, to protocol.PeerID) time.Duration {
	delay := w.GetLatency(from, to) + w.GetQueueDelay(from, to)
	if w.DrawChance(w.Conditions.DelayProbability) {
		delay += w.DrawDuration(0, w.DrawDuration(0, w.Conditions.MaxDelay))
	}
	return delay
}

// Dial returns the running process of a peer, or nil if there is none at the address that p knows.
func (p *Process) Dial(peer protocol.PeerID) *Process {
	if p.IsRevoked != nil && p.IsRevoked(peer) {
		return nil
	}
	target := p.world.processes[peer]
	if target == nil || p.isConnected[target] || p.hasPathTo(target) {
		return target
	}
	return nil
}

func (p *Process) hasPathTo(target *Process) bool {
	if len(target.Relays) == 0 {
		return p.ResolveAddress == nil || p.ResolveAddress(target.Caller.ID) == target.Address
	}
	return slices.ContainsFunc(target.Relays, func(relay protocol.PeerID) bool {
		return p.Dial(relay) != nil && !p.world.IsCut(p.Caller.ID, relay) && !p.world.IsCut(relay, target.Caller.ID)
	})
}

// AuthenticateCaller returns the identity with which p sees a process that has connected to it.
func (p *Process) AuthenticateCaller(remote *Process) protocol.Caller {
	caller := remote.Caller
	if p.IsRevoked != nil && p.IsRevoked(caller.ID) {
		caller.Standing = protocol.StandingRevoked
	}
	return caller
}

// Send implements reactor.Network. Messages pass through the production codec.
func (p *Process) Send(destination protocol.PeerID, envelope protocol.Envelope) {
	p.transmitEnvelope(destination, p.Dial(destination), envelope)
}

// IsConnected implements reactor.Network. A simulated connection lasts until either process ends.
func (p *Process) IsConnected(peer protocol.PeerID) bool {
	return p.isConnected[p.world.processes[peer]]
}

// CloseConnection makes p regard its connection to other as expired, until the next message.
func (p *Process) CloseConnection(other *Process) {
	delete(p.isConnected, other)
	p.connections = slices.DeleteFunc(p.connections, func(connected *Process) bool { return connected == other })
}

// RetainConnection implements reactor.Network.
func (p *Process) RetainConnection(peer protocol.PeerID) {
	if p.ObserveRetention != nil {
		p.ObserveRetention(peer)
	}
}

func (p *Process) transmitEnvelope(destination protocol.PeerID, target *Process, envelope protocol.Envelope) {
	if p.world.RewriteMessage != nil {
		envelope.Body.Message = p.world.RewriteMessage(envelope.Body.Message)
	}
	w, encoded := p.world, protocol.Encode(&envelope)
	if len(encoded) > protocol.MaxMessageSize {
		panic(fmt.Sprintf("%s has %d bytes, the limit is %d", protocol.GetMessageName(envelope.Body.Message), len(encoded), protocol.MaxMessageSize))
	}
	w.extendTrace(uint64(destination) ^ uint64(crc32.ChecksumIEEE(encoded)))
	w.ObserveSend(p, destination, envelope, len(encoded))
	if w.IsCut(p.Caller.ID, destination) || w.DrawChance(w.Conditions.LossProbability) {
		return
	}
	// Half of all pairs get a refusal from a stopped peer's host, and the other half get no answer.
	isRefused := target == nil && mixBits(uint64(p.Caller.ID+destination))%2 == 0
	if isRefused || w.DrawChance(w.Conditions.DisconnectProbability) {
		p.reportDisconnect(destination)
	}
	if target == nil || target.isCrashed {
		return
	}
	p.addConnection(target)
	target.addConnection(p)
	deliverEnvelope := func() { p.deliverEnvelope(target, encoded) }
	if w.Intercept(p.Caller.ID, destination, envelope, deliverEnvelope) {
		return
	}
	deliverEnvelope()
	if w.DrawChance(w.Conditions.DuplicateProbability) {
		deliverEnvelope()
	}
}

func (p *Process) deliverEnvelope(target *Process, encoded []byte) {
	target.Post(p.world.DrawDelay(p.Caller.ID, target.Caller.ID), func() {
		var envelope protocol.Envelope
		if err := protocol.Decode(encoded, &envelope); err != nil {
			panic(fmt.Sprintf("message from %s does not decode: %v", p.Caller.ID, err))
		}
		target.Reactor.Deliver(target.AuthenticateCaller(p), envelope, func(reply protocol.Envelope) { target.transmitEnvelope(p.Caller.ID, p, reply) })
	})
}

func (p *Process) addConnection(other *Process) {
	if !p.isCrashed && !p.isConnected[other] {
		p.connections, p.isConnected[other] = append(p.connections, other), true
	}
}

func (p *Process) reportDisconnect(peer protocol.PeerID) {
	p.Post(2*p.world.DrawDelay(p.Caller.ID, peer), func() { p.Reactor.ReportDisconnect(peer, errConnectionClosed) })
}
