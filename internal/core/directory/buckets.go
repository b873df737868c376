package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/rand/v2"

	"custody/internal/protocol"
)

// A bucket is the unit that anti-entropy compares and transfers. The bucket layout and the digest functions are part of the wire format.
const (
	orderBucketCount = 32  // By the digest of the order.
	peerBucketCount  = 256 // By the high byte of the peer ID, so that these buckets form the ring of IDs.
	routeBucketCount = 64  // By group.

	firstPeerBucket  = orderBucketCount
	firstRouteBucket = firstPeerBucket + peerBucketCount
	bucketCount      = firstRouteBucket + routeBucketCount
)

// digest identifies the contents of one entry. The digest of a set is the XOR of
// its elements' digests, so a change updates it in constant time.
type digest = uint64

// entryKey names an entry of one table, whatever its current contents.
type entryKey struct {
	kind  ChangeKind
	index uint64 // For a peer, its ID.
}

func getBucketKind(bucketIndex int) ChangeKind {
	switch {
	case bucketIndex < firstPeerBucket:
		return ChangeOrder
	case bucketIndex < firstRouteBucket:
		return ChangePeer
	default:
		return ChangeRoute
	}
}

func getOrderBucket(orderDigest digest) int { return int(orderDigest % orderBucketCount) }
func getPeerBucket(id protocol.PeerID) int  { return firstPeerBucket + getHighByte(id) }
func getRouteBucket(group protocol.GroupID) int {
	return firstRouteBucket + int(group%routeBucketCount)
}

// iterateKeys yields the entries of a bucket. Of a peer bucket it yields one of 2^partBits equal ranges of IDs.
func (t *Table) iterateKeys(bucketIndex uint16, part, partBits uint8) iter.Seq[entryKey] {
	return func(yield func(entryKey) bool) {
		var indexes []int32
		kind := getBucketKind(int(bucketIndex))
		switch kind {
		case ChangeOrder:
			indexes = t.Orders.buckets[bucketIndex]
		case ChangeRoute:
			indexes = t.Routes.buckets[bucketIndex-firstRouteBucket]
		case ChangePeer:
			for record := range t.Peers.iteratePart(bucketIndex, part, partBits) {
				if !yield(entryKey{kind, uint64(record.ID)}) {
					return
				}
			}
		}
		for _, index := range indexes {
			if !yield(entryKey{kind, uint64(index)}) {
				return
			}
		}
	}
}

func (p *Peers) iteratePart(bucketIndex uint16, part, partBits uint8) iter.Seq[protocol.PeerRecord] {
	width := protocol.PeerID(1) << (56 - partBits)
	first := protocol.PeerID(bucketIndex-firstPeerBucket)<<56 + protocol.PeerID(part)*width
	return p.store.iterateRange(first, first+width-1)
}

// computePartDigests returns the digests of the 2^partBits parts of each of some peer buckets.
func (p *Peers) computePartDigests(buckets []uint16, partBits uint8) []digest {
	digests := make([]digest, len(buckets)<<partBits)
	for index := range digests {
		for record := range p.iteratePart(buckets[index>>partBits], uint8(index%(1<<partBits)), partBits) {
			digests[index] ^= hashPeer(&record)
		}
	}
	return digests
}

func (t *Table) getEntryDigest(key entryKey) digest {
	switch key.kind {
	case ChangePeer:
		record, _ := t.Peers.GetPeer(protocol.PeerID(key.index))
		return hashPeer(&record)
	case ChangeRoute:
		return hashRoute(t.Routes.GetGroupConfig(protocol.GroupID(key.index)))
	default:
		return t.Orders.stored[key.index].digest
	}
}

// appendEntry adds an entry to entries, and returns an upper bound of its encoded size.
func (t *Table) appendEntry(entries *protocol.DirectoryEntries, key entryKey) int {
	switch key.kind {
	case ChangePeer:
		record, isKnown := t.Peers.GetPeer(protocol.PeerID(key.index))
		if isKnown {
			entries.Peers = append(entries.Peers, record)
		}
		return record.Msgsize()
	case ChangeRoute:
		route := t.Routes.GetGroupConfig(protocol.GroupID(key.index))
		entries.Routes = append(entries.Routes, route)
		return route.Msgsize()
	default:
		order := t.Orders.stored[key.index].signed
		entries.Orders = append(entries.Orders, order)
		return order.Msgsize()
	}
}

// visitDigests calls visit with the digest of each entry.
func visitDigests(entries *protocol.DirectoryEntries, visit func(digest)) {
	for index := range entries.Peers {
		visit(hashPeer(&entries.Peers[index]))
	}
	for _, route := range entries.Routes {
		visit(hashRoute(route))
	}
	for _, order := range entries.Orders {
		visit(hashBytes(order.Body))
	}
}

// hashPeer covers only those fields of an absent peer that survive its expiry. That digest is cheap, because a table may have millions.
func hashPeer(record *protocol.PeerRecord) digest {
	if record.AbsentSince != 0 {
		seed := rand.NewPCG(uint64(record.ID), record.Revision).Uint64()
		return rand.NewPCG(seed, packAbsence(record)).Uint64()
	}
	buffer := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(record.ID))
	buffer = append(binary.AppendUvarint(buffer, record.Revision), byte(record.State))
	for _, text := range [...]string{record.Address, record.Domain, record.SoftwareVersion} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
	}
	if record.Reachability != (protocol.Reachability{}) {
		buffer = append(buffer, protocol.Encode(&record.Reachability)...)
	}
	return hashBytes(append(buffer, record.Fault...))
}

func hashRoute(route protocol.GroupConfig) digest {
	buffer := binary.BigEndian.AppendUint32(make([]byte, 0, 160), uint32(route.Group))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(route.Position))
	for _, member := range route.Members {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(member.Peer))
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(member.Replica))
		if member.IsLearner {
			buffer = append(buffer, 1)
		} else {
			buffer = append(buffer, 0)
		}
	}
	return hashBytes(buffer)
}

func hashBytes(data []byte) digest {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}
