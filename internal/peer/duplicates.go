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
	// duplicateCallTimeout bounds each of the two calls that can delay a start.
	duplicateCallTimeout = 2 * time.Second
	// ownRecordFanout is the number of peers that are asked for, or told, this peer's record.
	ownRecordFanout = 8
)

func newDuplicateError(id protocol.PeerID, address string) error {
	return fmt.Errorf("peer %s is already running on another machine, at %s: an invitation or a data directory is the identity of one peer, "+
		"so stop that peer first, or ask the administrator for a new invitation", id, address)
}

// refuseDuplicateStart returns an error if a process with this peer's ID answers at an earlier address. It runs before this
// process announces address, from when on the archive would look for that process's copies here.
func (p *Peer) refuseDuplicateStart(address string) error {
	previous := getOwnRecord(p.table, p.GetID())
	if previous.Record.ID == 0 {
		previous = p.fetchOwnRecord()
	}
	if previous.Record.ID == 0 || previous.Record.Address == address {
		return nil
	}
	if _, err := p.callRecord(p.lifetime, previous, &protocol.Ping{}); err == nil {
		return newDuplicateError(p.GetID(), previous.Record.Address)
	}
	return nil
}

func getOwnRecord(table *directory.Table, id protocol.PeerID) *protocol.OwnRecord {
	own := &protocol.OwnRecord{}
	own.Record, _ = table.GetPeer(id)
	for _, relay := range own.Record.Reachability.Relays {
		if record, isKnown := table.GetPeer(relay); isKnown {
			own.Relays = append(own.Relays, record)
		}
	}
	return own
}

// fetchOwnRecord returns the first reply of the invitation's contacts, or a zero value.
func (p *Peer) fetchOwnRecord() *protocol.OwnRecord {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	contacts := p.disk.Invitation.Contacts[:min(len(p.disk.Invitation.Contacts), ownRecordFanout)]
	replies := make(chan *protocol.OwnRecord, len(contacts))
	for _, contact := range contacts {
		p.tasks.Go(func() {
			target := &protocol.OwnRecord{Record: protocol.PeerRecord{ID: contact.ID, Address: contact.Address}}
			reply, _ := protocol.CastReply[*protocol.OwnRecord](p.callRecord(ctx, target, &protocol.GetOwnRecord{}))
			replies <- reply
		})
	}
	for range contacts {
		if reply := <-replies; reply != nil {
			return reply
		}
	}
	return &protocol.OwnRecord{}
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
	isYielding bool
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
		if m.isChecking = false; err == nil {
			m.resolveConflict(local, other)
		}
	})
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
		p.drainCopies()
		p.stop(fmt.Errorf("%w; keep this data directory while 'custody inspect' lists a copy in it", cause))
	})
}
