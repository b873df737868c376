package peer

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"custody/internal/access/identity"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// A peer announces the state "left" with its departure revision, which exceeds the revision of any start before the year 2074.
// A restored backup or a reused invitation therefore cannot replace that record, in the table of any release, before it has received it.
// Records are not signed, so the revision derives from the private key: another peer cannot forge a departure that this one obeys.
const (
	minDepartureRevision   = 3 << 40
	departureRevisionRange = 1 << 39 // The record of an expired peer has 42 bits for its revision.
	// maxRepeatedDepartureStep bounds what repeated departures add to the departure revision, at about 4 each.
	maxRepeatedDepartureStep = 1 << 10
)

func computeDepartureRevision(credentials identity.Credentials) (uint64, error) {
	_, key, err := credentials.ParseKeyPair()
	if err != nil {
		return 0, err
	}
	mac := hmac.New(sha256.New, key.Seed())
	mac.Write([]byte("custody v1 departure revision"))
	return minDepartureRevision + binary.BigEndian.Uint64(mac.Sum(nil))%departureRevisionRange, nil
}

func isAuthenticDeparture(record protocol.PeerRecord, departureRevision uint64) bool {
	return record.State != protocol.PeerActive && record.Revision >= departureRevision && record.Revision-departureRevision < maxRepeatedDepartureStep
}

// detectEarlierDeparture makes the peer leave again if another process with its ID has left. Stopping instead would strand
// the copies that it may have received meanwhile. It must observe the table before the gossip, which overwrites that record.
func (p *Peer) detectEarlierDeparture(change directory.Change) {
	if change.Kind != directory.ChangePeer || change.Peer != p.GetID() || p.hasDepartedEarlier.Load() {
		return
	}
	record, _ := p.table.Peers.GetPeer(p.GetID())
	if !isAuthenticDeparture(record, p.departureRevision) || p.node != nil && p.node.Gossip.GetSelf().State == protocol.PeerLeft {
		return
	}
	p.logger.Error("this peer has already left the archive, and leaves again: ask the administrator for a new invitation")
	p.hasDepartedEarlier.Store(true)
	if p.stateAnnouncer != nil && p.node.Gossip.GetSelf().State == protocol.PeerActive {
		p.announceState(protocol.PeerLeaving)
	}
}

// recordEarlierDeparture records the state "leaving" after detectEarlierDeparture. Danger evacuates faster, so it stays until the disk is empty.
func (p *Peer) recordEarlierDeparture() error {
	var isEmpty bool
	p.host.Run(func() { isEmpty = p.isEmpty() })
	return p.disk.UpdateState(func(previous protocol.PeerState) protocol.PeerState {
		if previous == protocol.PeerDanger && !isEmpty {
			return previous
		}
		return protocol.PeerLeaving
	})
}
