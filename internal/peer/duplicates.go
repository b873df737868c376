package peer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const (
	// duplicateCallTimeout bounds each of the calls that can delay a start.
	duplicateCallTimeout = 2 * time.Second
	// ownRecordGracePeriod is how long a start waits for further answers after the first, so that absent peers delay it little.
	ownRecordGracePeriod = 500 * time.Millisecond
	// ownRecordFanout is the number of peers that are asked for, or told, this peer's record.
	ownRecordFanout = 8
	// rendezvousPeriod is how long a process stays attached to a relay, so that a suspected duplicate can call it.
	rendezvousPeriod = 30 * time.Second
)

func newDuplicateError(id protocol.PeerID, address string) error {
	return fmt.Errorf("peer %s is already running on another machine, at %s: an invitation or a data directory is the identity of one peer, "+
		"so stop that peer first, or ask the administrator for a new invitation", id, address)
}

// refuseDuplicateStart returns an error if a process with this peer's ID answers at its last address, or has left the archive.
// It runs before this process listens, so that it can also ask the address that it will announce, as a copied data directory does.
func (p *Peer) refuseDuplicateStart() error {
	previous := getOwnRecord(p.table, p.GetID())
	if previous.Record.ID == 0 {
		previous = p.fetchOwnRecord(p.listInvitationContacts())
	}
	if previous.Record.ID == 0 {
		return nil
	}
	if previous.Record.State == protocol.PeerLeft && p.disk.store.GetUsage().CopyCount == 0 {
		return fmt.Errorf("peer %s has left the archive, and its invitation cannot be used again: ask the administrator for a new one", p.GetID())
	}
	if _, err := p.callRecord(p.lifetime, previous, &protocol.Ping{}); err == nil {
		return newDuplicateError(p.GetID(), previous.Record.Address)
	}
	return nil
}

func getOwnRecord(table *directory.Table, id protocol.PeerID) *protocol.OwnRecord {
	own := &protocol.OwnRecord{}
	own.Record, _ = table.Peers.GetPeer(id)
	for _, relay := range own.Record.Reachability.Relays {
		if record, isKnown := table.Peers.GetPeer(relay); isKnown {
			own.Relays = append(own.Relays, record)
		}
	}
	return own
}

func (p *Peer) listInvitationContacts() (contacts []protocol.PeerRecord) {
	for _, contact := range p.disk.Invitation.Contacts[:min(len(p.disk.Invitation.Contacts), ownRecordFanout)] {
		contacts = append(contacts, protocol.PeerRecord{ID: contact.ID, Address: contact.Address})
	}
	return contacts
}

// fetchOwnRecord returns the newest record of this peer that contacts have, or a zero value. Gossip may not have reached each contact.
func (p *Peer) fetchOwnRecord(contacts []protocol.PeerRecord) *protocol.OwnRecord {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	replies := make(chan *protocol.OwnRecord, len(contacts))
	for _, contact := range contacts {
		p.tasks.Go(func() {
			target := &protocol.OwnRecord{Record: contact}
			reply, _ := protocol.CastReply[*protocol.OwnRecord](p.callRecord(ctx, target, &protocol.GetOwnRecord{}))
			replies <- reply
		})
	}
	newest := &protocol.OwnRecord{}
	for range contacts {
		reply := <-replies
		if reply == nil || reply.Record.ID == 0 {
			continue
		}
		if newest.Record.ID == 0 {
			defer time.AfterFunc(ownRecordGracePeriod, cancel).Stop()
		}
		if reply.Record.Revision >= newest.Record.Revision {
			newest = reply
		}
	}
	return newest
}

// callRecord uses an Endpoint of its own, because that of the peer resolves this peer's ID to this process.
func (p *Peer) callRecord(ctx context.Context, target *protocol.OwnRecord, request protocol.Message) (protocol.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, duplicateCallTimeout)
	defer cancel()
	records := append([]protocol.PeerRecord{target.Record}, target.Relays...)
	endpoint := transport.New(transport.Config{
		Identity: p.disk.Identity, IsRevoked: func(protocol.Caller) bool { return false },
		GetRecord: func(id protocol.PeerID) (found protocol.PeerRecord) {
			if index := slices.IndexFunc(records, func(record protocol.PeerRecord) bool { return record.ID == id }); index >= 0 {
				found = records[index]
			}
			return found
		},
	})
	defer endpoint.Close()
	return endpoint.CallRestricted(ctx, target.Record.ID, request)
}

// duplicateMonitor stops one of two running processes with the same ID, which arise if one started while the other was
// unreachable. A different record of this ID is only a suspicion, since it may stem from an earlier run. An answer is proof.
type duplicateMonitor struct {
	peer       *Peer
	nonce      uint64
	isChecking bool
	// rendezvousAt is the earliest time of the next attachment to the rendezvous relays.
	rendezvousAt reactor.Instant
	isYielding   bool
	// initialCopyCount still counts after a start has handed off the copies that the other process reported as missing.
	initialCopyCount int
}

// monitorDuplicates must precede the creation of the gossip, whose observer overwrites a different record of this ID.
func (p *Peer) monitorDuplicates() {
	m := &duplicateMonitor{peer: p, nonce: rand.Uint64(), initialCopyCount: p.disk.store.GetUsage().CopyCount}
	p.table.Observe(m.handleChange)
	reactor.Handle(p.host.Reactor, func(request reactor.Request, _ *protocol.GetOwnRecord) {
		request.Reply(getOwnRecord(p.table, request.Caller.ID))
	})
	reactor.Handle(p.host.Reactor, func(request reactor.Request, other *protocol.Instance) {
		if request.Caller.ID != p.GetID() {
			request.Reply(protocol.NewError(protocol.CodeInvalid, "Instance is from %s, expected %s", request.Caller.ID, p.GetID()))
			return
		}
		local := m.describeInstance()
		request.Reply(local)
		m.resolveConflict(local, other)
	})
}

func (m *duplicateMonitor) describeInstance() *protocol.Instance {
	// The holder's count would include the copies of the other process, which the groups expect here.
	itemCount := max(m.peer.disk.store.GetUsage().CopyCount, m.initialCopyCount) + m.peer.node.Witness.GetStatus().ReplicaCount
	return &protocol.Instance{
		Nonce: m.nonce, IsYielding: m.isYielding, ItemCount: itemCount, StartedAt: m.peer.startedAt, Address: m.peer.node.Gossip.GetSelf().Address,
	}
}

func (m *duplicateMonitor) handleChange(change directory.Change) {
	p := m.peer
	if change.Kind != directory.ChangePeer || change.Peer != p.GetID() || p.node == nil || m.isChecking || m.isYielding {
		return
	}
	suspect := getOwnRecord(p.table, p.GetID())
	if suspect.Record == p.node.Gossip.GetSelf() {
		return
	}
	m.isChecking = true
	local := m.describeInstance()
	var other *protocol.Instance
	p.runInBackground(func() (err error) {
		other, err = protocol.CastReply[*protocol.Instance](p.callRecord(p.lifetime, suspect, local))
		return err
	}, func(err error) {
		if err != nil && suspect.Record.AbsentSince == 0 {
			m.callThroughRendezvous(local)
		} else if m.isChecking = false; err == nil {
			m.resolveConflict(local, other)
		}
	})
}

// callThroughRendezvous serves two processes that other peers can reach, but that cannot reach each other. Both derive the
// same relays from their ID. Each calls through them, and attaches to them if that finds no other process.
func (m *duplicateMonitor) callThroughRendezvous(local *protocol.Instance) {
	p := m.peer
	target := getRendezvousRecord(p.table, p.GetID())
	var other *protocol.Instance
	p.runInBackground(func() (err error) {
		other, err = protocol.CastReply[*protocol.Instance](p.callRecord(p.lifetime, target, local))
		return err
	}, func(err error) {
		if m.isChecking = false; err == nil {
			m.resolveConflict(local, other)
		} else if now := p.host.Reactor.GetNow(); now >= m.rendezvousAt {
			m.rendezvousAt = now + rendezvousPeriod
			m.attachToRendezvous(target.Relays)
		}
	})
}

// attachToRendezvous skips the peer's regular relays, at which a second attachment would replace the first.
func (m *duplicateMonitor) attachToRendezvous(relays []protocol.PeerRecord) {
	p := m.peer
	regular := p.node.Gossip.GetSelf().Reachability.Relays
	for _, relay := range relays {
		if slices.Contains(regular[:], relay.ID) {
			continue
		}
		p.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(p.lifetime, rendezvousPeriod)
			defer cancel()
			if lifetime, err := p.host.Endpoint.AttachRelay(ctx, relay.ID, protocol.AttachRelay{}); err == nil {
				<-lifetime.Done()
			}
		})
	}
}

// getRendezvousRecord returns a record of id that is reached through the first dialable and eligible peers after it.
func getRendezvousRecord(table *directory.Table, id protocol.PeerID) *protocol.OwnRecord {
	own := &protocol.OwnRecord{Record: protocol.PeerRecord{ID: id, Reachability: protocol.Reachability{IsOutboundOnly: true}}}
	for candidate := range table.Peers.IterateRing(id + 1) {
		if candidate == id || !table.Peers.IsEligible(candidate) || table.Peers.IsOutboundOnly(candidate) {
			continue
		}
		record, _ := table.Peers.GetPeer(candidate)
		own.Record.Reachability.Relays[len(own.Relays)] = candidate
		own.Relays = append(own.Relays, record)
		if len(own.Relays) == protocol.RelayCount {
			break
		}
	}
	return own
}

// resolveConflict first hands off the copies of a process that yields, because no other disk has them.
func (m *duplicateMonitor) resolveConflict(local, other *protocol.Instance) {
	if m.isYielding || !local.YieldsTo(other) {
		return
	}
	m.isYielding = true
	p, cause := m.peer, newDuplicateError(m.peer.GetID(), other.Address)
	p.logger.Error("handing off before stopping", "error", cause)
	p.tasks.Go(func() {
		serving, endServing := context.WithCancel(p.lifetime)
		endServing()
		p.handOffWork(serving)
		p.stop(fmt.Errorf("%w; keep this data directory while 'custody inspect' lists a copy in it", cause))
	})
}
