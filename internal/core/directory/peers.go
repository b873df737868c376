package directory

import (
	"cmp"
	"math"
	"slices"

	"custody/internal/protocol"
)

const (
	// MaxPeerCount is the largest number of peer records in a table, including those of departed peers.
	MaxPeerCount = 1 << 18
	// MaxAddressSize is the largest PeerRecord.Address, in bytes: a DNS name and a port.
	MaxAddressSize = 261
	// MaxDomainSize is the largest PeerRecord.Domain, in bytes.
	MaxDomainSize = 255
	// MaxSoftwareVersionSize is the largest PeerRecord.SoftwareVersion, in bytes.
	MaxSoftwareVersionSize = 128
)

// ValidatePeer returns the reason why MergePeer would reject a record as malformed, or nil.
func ValidatePeer(record protocol.PeerRecord) error {
	reject := func(field string, value, limit uint64) error {
		return protocol.NewError(protocol.CodeInvalid, "record of peer %s: %s is %d, the limit is %d", record.ID, field, value, limit)
	}
	switch {
	case record.ID == 0:
		return protocol.NewError(protocol.CodeInvalid, "peer record has ID zero")
	case record.Revision > math.MaxInt64:
		return reject("revision", record.Revision, math.MaxInt64)
	case record.State > protocol.PeerLeft:
		return reject("state", uint64(record.State), uint64(protocol.PeerLeft))
	case len(record.Address) > MaxAddressSize:
		return reject("address length", uint64(len(record.Address)), MaxAddressSize)
	case len(record.Reachability.SecondAddress) > MaxAddressSize:
		return reject("second address length", uint64(len(record.Reachability.SecondAddress)), MaxAddressSize)
	case len(record.Domain) > MaxDomainSize:
		return reject("failure domain length", uint64(len(record.Domain)), MaxDomainSize)
	case len(record.SoftwareVersion) > MaxSoftwareVersionSize:
		return reject("software version length", uint64(len(record.SoftwareVersion)), MaxSoftwareVersionSize)
	}
	return nil
}

// searchBucket returns the offset in a peer bucket at which id is, or would be inserted.
func (t *Table) searchBucket(b *bucket, id protocol.PeerID) (offset int, found bool) {
	return slices.BinarySearchFunc(b.indexes, id, func(index int32, id protocol.PeerID) int {
		return cmp.Compare(t.peers[index].ID, id)
	})
}

// findPeerIndex returns the index of a peer's record in t.peers.
func (t *Table) findPeerIndex(id protocol.PeerID) (index int32, found bool) {
	b := t.getPeerBucket(id)
	if offset, found := t.searchBucket(b, id); found {
		return b.indexes[offset], true
	}
	return 0, false
}

// GetPeer returns the newest known record of a peer.
func (t *Table) GetPeer(id protocol.PeerID) (protocol.PeerRecord, bool) {
	if index, found := t.findPeerIndex(id); found {
		return t.peers[index], true
	}
	return protocol.PeerRecord{}, false
}

// GetPeerCount returns the number of records, including those of revoked and departed peers.
func (t *Table) GetPeerCount() int { return len(t.peers) }

// GetPeerAt returns the record at an index below GetPeerCount. A peer's index in one Table never changes.
func (t *Table) GetPeerAt(index int) protocol.PeerRecord { return t.peers[index] }

// MergePeer stores a record if it is valid and newer than the known one, and reports whether it did.
// Between different records of one revision, which a rolled-back disk can produce, the higher digest wins.
func (t *Table) MergePeer(record protocol.PeerRecord) bool {
	b := t.getPeerBucket(record.ID)
	offset, found := t.searchBucket(b, record.ID)
	if found {
		return t.replacePeer(b, b.indexes[offset], record)
	}
	if len(t.peers) == MaxPeerCount || ValidatePeer(record) != nil {
		return false
	}
	index := int32(len(t.peers))
	if index > 0 && t.peers[index-1].SoftwareVersion == record.SoftwareVersion {
		record.SoftwareVersion = t.peers[index-1].SoftwareVersion // Shares one allocation.
	}
	t.peers = append(t.peers, record)
	b.indexes = slices.Insert(b.indexes, offset, index)
	t.replaceDigest(b, 0, hashPeer(&record))
	t.eligibleCount += t.countEligible(&record)
	t.publishChange(Change{Kind: ChangePeer, Peer: record.ID}, entryKey{ChangePeer, index}, false)
	return true
}

func (t *Table) replacePeer(b *bucket, index int32, record protocol.PeerRecord) bool {
	previous := t.peers[index]
	if record.Revision < previous.Revision || record == previous || ValidatePeer(record) != nil {
		return false
	}
	previousDigest, nextDigest := hashPeer(&previous), hashPeer(&record)
	if record.Revision == previous.Revision && nextDigest <= previousDigest {
		return false
	}
	t.peers[index] = record
	t.replaceDigest(b, previousDigest, nextDigest)
	t.eligibleCount += t.countEligible(&record) - t.countEligible(&previous)
	isUrgent := record.State != previous.State || record.Address != previous.Address || record.Reachability != previous.Reachability
	t.publishChange(Change{Kind: ChangePeer, Peer: record.ID}, entryKey{ChangePeer, index}, isUrgent)
	return true
}

// IsRevoked reports whether the certificate of a peer or client was revoked.
func (t *Table) IsRevoked(id protocol.PeerID) bool { return t.effects.revoked.containsID(id) }

// IsRetired reports whether a peer has left or was revoked, and so never serves again.
func (t *Table) IsRetired(id protocol.PeerID) bool {
	record, _ := t.GetPeer(id)
	return record.State == protocol.PeerLeft || t.IsRevoked(id)
}

// IsDraining reports whether a drain order names a peer.
func (t *Table) IsDraining(id protocol.PeerID) bool { return t.effects.draining[id] }

// IsAlerted reports whether an alert that was not cleared covers a peer.
func (t *Table) IsAlerted(id protocol.PeerID) bool {
	record, _ := t.GetPeer(id)
	return t.effects.isAlerted(id, record.Domain)
}

// IsEvacuating reports whether a peer is in danger, leaving, left, alerted or being drained.
func (t *Table) IsEvacuating(id protocol.PeerID) bool {
	record, _ := t.GetPeer(id)
	record.ID = id
	return t.isRecordEvacuating(&record)
}

// IsEligible reports whether a peer is known, can be reached, and is neither evacuating nor revoked.
func (t *Table) IsEligible(id protocol.PeerID) bool {
	index, found := t.findPeerIndex(id)
	return found && t.isRecordEligible(&t.peers[index])
}

// IsOutboundOnly reports whether a peer's record says that it cannot be dialled.
func (t *Table) IsOutboundOnly(id protocol.PeerID) bool {
	record, _ := t.GetPeer(id)
	return record.Reachability.IsOutboundOnly
}

// GetEligibleCount returns the number of eligible peers.
func (t *Table) GetEligibleCount() int { return t.eligibleCount }

func (t *Table) isRecordEvacuating(record *protocol.PeerRecord) bool {
	return record.State != protocol.PeerActive || t.effects.draining[record.ID] || t.effects.isAlerted(record.ID, record.Domain)
}

func (t *Table) isRecordEligible(record *protocol.PeerRecord) bool {
	return record.Reachability.CanBeReached() && !t.isRecordEvacuating(record) && !t.effects.revoked.containsID(record.ID)
}

// countEligible returns a record's contribution to the eligible count.
func (t *Table) countEligible(record *protocol.PeerRecord) int {
	if t.isRecordEligible(record) {
		return 1
	}
	return 0
}
