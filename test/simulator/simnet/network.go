package simnet

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"custody/internal/network/transport"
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
		caller.Standing = protocol.CredentialRevoked
	}
	return caller
}

// packet is an envelope that a process has sent, with its encoding at that time.
type packet struct {
	destination protocol.PeerID
	envelope    protocol.Envelope
	encoded     []byte
	// maxReplyDelay is the time after the arrival of a request beyond which the real transport may drop its reply.
	maxReplyDelay time.Duration
	onArrival     func() // May be nil. It runs in the event of the delivery.
}

// Send implements reactor.Network. Messages pass through the production codec.
func (p *Process) Send(destination protocol.PeerID, envelope protocol.Envelope) {
	if sent := p.encodePacket(destination, envelope); p.world.ModelsConnections {
		p.sendOnLink(sent)
	} else {
		p.sendWithoutConnection(p.Dial(destination), sent)
	}
}

func (p *Process) sendWithoutConnection(target *Process, sent packet) {
	p.transmitPacket(target, sent, func(reply packet) { target.sendWithoutConnection(p, reply) })
}

// IsConnected implements reactor.Network. Without World.ModelsConnections, a connection lasts until either process ends.
func (p *Process) IsConnected(peer protocol.PeerID) bool {
	if p.world.ModelsConnections {
		return p.getConnection(peer) != nil
	}
	return p.isConnected[p.world.processes[peer]]
}

// CloseConnection makes p regard its connection to other as expired, until the next message.
func (p *Process) CloseConnection(other *Process) {
	delete(p.isConnected, other)
	p.getLink(other.Caller.ID).current = nil
	p.connections = slices.DeleteFunc(p.connections, func(connected *Process) bool { return connected == other })
}

// RetainConnection implements reactor.Network.
func (p *Process) RetainConnection(peer protocol.PeerID) {
	if c := p.getConnection(peer); c != nil {
		c.usedAt = p.world.now
	}
	if p.ObserveRetention != nil {
		p.ObserveRetention(peer)
	}
}

func (p *Process) encodePacket(destination protocol.PeerID, envelope protocol.Envelope) packet {
	if p.world.RewriteMessage != nil {
		envelope.Body.Message = p.world.RewriteMessage(envelope.Body.Message)
	}
	w, encoded := p.world, protocol.Encode(&envelope)
	if len(encoded) > protocol.MaxMessageSize {
		panic(fmt.Sprintf("%s has %d bytes, the limit is %d", protocol.GetMessageName(envelope.Body.Message), len(encoded), protocol.MaxMessageSize))
	}
	w.extendTrace(uint64(destination) ^ uint64(crc32.ChecksumIEEE(encoded)))
	w.ObserveSend(p, destination, envelope, len(encoded))
	return packet{destination: destination, envelope: envelope, encoded: encoded, maxReplyDelay: transport.MaxReplyDelay}
}

// isRefusedBy holds for half of all pairs: the host of a stopped peer refuses their dials, and does not answer the others.
func (p *Process) isRefusedBy(peer protocol.PeerID) bool {
	return mixBits(uint64(p.Caller.ID+peer))%2 == 0
}

// transmitPacket applies the World's faults, and reports whether they let the packet pass. target may be nil.
// sendReply runs for each reply of the target's handler.
func (p *Process) transmitPacket(target *Process, sent packet, sendReply func(packet)) bool {
	w := p.world
	if w.IsCut(p.Caller.ID, sent.destination) || w.DrawChance(w.Conditions.LossProbability) {
		return false
	}
	if target == nil && p.isRefusedBy(sent.destination) || w.DrawChance(w.Conditions.DisconnectProbability) {
		p.reportDisconnect(sent.destination)
	}
	if target == nil || target.isCrashed || p.undeliveredSizes[target] >= transport.MaxQueueSize {
		return false
	}
	p.addConnection(target)
	target.addConnection(p)
	deliverPacket := func() { p.deliverPacket(target, sent, sendReply) }
	if w.Intercept(p.Caller.ID, sent.destination, sent.envelope, deliverPacket) {
		return true
	}
	deliverPacket()
	if w.DrawChance(w.Conditions.DuplicateProbability) {
		deliverPacket()
	}
	return true
}

func (p *Process) deliverPacket(target *Process, sent packet, sendReply func(packet)) {
	w := p.world
	p.undeliveredSizes[target] += len(sent.encoded)
	target.Post(w.DrawDelay(p.Caller.ID, target.Caller.ID), func() {
		p.undeliveredSizes[target] -= len(sent.encoded)
		var envelope protocol.Envelope
		if err := protocol.Decode(sent.encoded, &envelope); err != nil {
			panic(fmt.Sprintf("message from %s does not decode: %v", p.Caller.ID, err))
		}
		if sent.onArrival != nil {
			sent.onArrival()
		}
		arrivedAt := target.getRunningTime()
		target.Reactor.Deliver(target.AuthenticateCaller(p), envelope, func(reply protocol.Envelope) {
			delay := target.getRunningTime() - arrivedAt
			if delay > sent.maxReplyDelay && delay < sent.envelope.Timeout {
				panic(fmt.Sprintf("the reply to %s follows after %s, when its caller still waits and the transport may have dropped it",
					protocol.GetOperationName(envelope.Body.Message), delay))
			}
			if encoded := target.encodePacket(p.Caller.ID, reply); delay <= sent.maxReplyDelay || !w.ModelsConnections {
				sendReply(encoded)
			}
		})
	})
}

func (p *Process) addConnection(other *Process) {
	if !p.isCrashed && !p.isConnected[other] {
		p.connections, p.isConnected[other] = append(p.connections, other), true
	}
}

func (p *Process) reportDisconnect(peer protocol.PeerID) {
	c := p.getConnection(peer)
	p.Post(2*p.world.DrawDelay(p.Caller.ID, peer), func() {
		if c != nil {
			c.breakConnection()
		} else {
			p.Reactor.ReportDisconnect(peer, errConnectionClosed)
		}
	})
}
