package directory

import (
	"crypto/sha256"
	"encoding/binary"

	"custody/internal/protocol"
)

// The bucket layout and the digest functions are part of the wire format.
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

// bucket is the unit that anti-entropy compares and transfers.
type bucket struct {
	digest  digest
	indexes []int32 // Of the entries in Table.orders, peers or routes. Peers are sorted by ID.
}

// entryKey names an entry of one table, whatever its current contents.
type entryKey struct {
	kind  ChangeKind
	index int32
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

func (t *Table) getOrderBucket(orderDigest digest) *bucket {
	return &t.buckets[orderDigest%orderBucketCount]
}

func (t *Table) getPeerBucket(id protocol.PeerID) *bucket { return &t.buckets[firstPeerBucket+id>>56] }

func (t *Table) getRouteBucket(group protocol.GroupID) *bucket {
	return &t.buckets[firstRouteBucket+group%routeBucketCount]
}

// replaceDigest accounts for an entry's new contents. previous is zero for a new entry.
func (t *Table) replaceDigest(b *bucket, previous, next digest) {
	b.digest ^= previous ^ next
	t.rootDigest ^= previous ^ next
}

func (t *Table) getEntryDigest(key entryKey) digest {
	switch key.kind {
	case ChangePeer:
		return hashPeer(&t.peers[key.index])
	case ChangeRoute:
		return hashRoute(&t.routes[key.index])
	default:
		return t.orders[key.index].digest
	}
}

// appendEntry adds an entry to entries, and returns an upper bound of its encoded size.
func (t *Table) appendEntry(entries *protocol.DirectoryEntries, key entryKey) int {
	switch key.kind {
	case ChangePeer:
		entries.Peers = append(entries.Peers, t.peers[key.index])
		return t.peers[key.index].Msgsize()
	case ChangeRoute:
		entries.Routes = append(entries.Routes, t.routes[key.index])
		return t.routes[key.index].Msgsize()
	default:
		entries.Orders = append(entries.Orders, t.orders[key.index].signed)
		return t.orders[key.index].signed.Msgsize()
	}
}

// visitDigests calls visit with the digest of each entry.
func visitDigests(entries *protocol.DirectoryEntries, visit func(digest)) {
	for index := range entries.Peers {
		visit(hashPeer(&entries.Peers[index]))
	}
	for index := range entries.Routes {
		visit(hashRoute(&entries.Routes[index]))
	}
	for _, order := range entries.Orders {
		visit(hashBytes(order.Body))
	}
}

func hashPeer(record *protocol.PeerRecord) digest {
	buffer := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(record.ID))
	buffer = append(binary.AppendUvarint(buffer, record.Revision), byte(record.State))
	for _, text := range [...]string{record.Address, record.Domain, record.SoftwareVersion} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
	}
	if record.Reachability != (protocol.Reachability{}) {
		buffer = append(buffer, protocol.Encode(&record.Reachability)...)
	}
	return hashBytes(buffer)
}

func hashRoute(route *protocol.Route) digest {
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
