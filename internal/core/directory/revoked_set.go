package directory

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"custody/internal/protocol"
)

const packedIDSize = 8

// packedIDs is the form of protocol.Order.PackedPeers.
type packedIDs []byte

func packIDs(ids []protocol.PeerID) packedIDs {
	packed := make(packedIDs, 0, packedIDSize*len(ids))
	for _, id := range slices.Sorted(slices.Values(ids)) {
		packed = binary.BigEndian.AppendUint64(packed, uint64(id))
	}
	return packed
}

func (p packedIDs) countIDs() int { return len(p) / packedIDSize }

func (p packedIDs) getID(index int) protocol.PeerID {
	return protocol.PeerID(binary.BigEndian.Uint64(p[index*packedIDSize:]))
}

func (p packedIDs) containsID(id protocol.PeerID) bool {
	_, found := sort.Find(p.countIDs(), func(index int) int { return cmp.Compare(id, p.getID(index)) })
	return found
}

// revokedSet maps a revoked ID to its order. Revocations never expire, so the set stores no ID a second time:
// 10 bits of an ID select a bucket, 16 more select entries of 6 bytes, and the body of the order confirms the match.
type revokedSet struct {
	lists   []revokedList
	buckets map[uint16][]revokedEntry // Each is sorted by tag.
}

type revokedList struct {
	ids            packedIDs
	orderIndex     int32
	removesRecords bool
}

// revokedEntry splits the index into revokedSet.lists, which avoids padding.
type revokedEntry struct{ tag, listIndexHigh, listIndexLow uint16 }

// locateID returns the bucket and the tag of an ID, and the offset of the first entry that may have the tag.
func (s *revokedSet) locateID(id protocol.PeerID) (key, tag uint16, offset int) {
	const bucketBits = 10
	key, tag = uint16(id%(1<<bucketBits)), uint16(id>>bucketBits)
	offset, _ = slices.BinarySearchFunc(s.buckets[key], tag, func(entry revokedEntry, tag uint16) int { return cmp.Compare(entry.tag, tag) })
	return key, tag, offset
}

func (s *revokedSet) findList(id protocol.PeerID, requiresRemoval bool) (revokedList, bool) {
	key, tag, offset := s.locateID(id)
	for entries := s.buckets[key][offset:]; len(entries) > 0 && entries[0].tag == tag; entries = entries[1:] {
		list := s.lists[int(entries[0].listIndexHigh)<<16|int(entries[0].listIndexLow)]
		if (list.removesRecords || !requiresRemoval) && list.ids.containsID(id) {
			return list, true
		}
	}
	return revokedList{}, false
}

func (s *revokedSet) findOrderIndex(id protocol.PeerID) (orderIndex int32, found bool) {
	list, found := s.findList(id, false)
	return list.orderIndex, found
}

func (s *revokedSet) isRemoved(id protocol.PeerID) bool {
	_, found := s.findList(id, true)
	return found
}

func (s *revokedSet) containsID(id protocol.PeerID) bool {
	_, found := s.findOrderIndex(id)
	return found
}

func (s *revokedSet) addList(list revokedList) {
	listIndex := len(s.lists)
	s.lists = append(s.lists, list)
	for index := range list.ids.countIDs() {
		key, tag, offset := s.locateID(list.ids.getID(index))
		entries := s.buckets[key]
		if len(entries) == cap(entries) {
			entries = append(slices.Grow([]revokedEntry(nil), len(entries)+1), entries...) // Grows by one size class, not by a quarter.
		}
		s.buckets[key] = slices.Insert(entries, offset, revokedEntry{tag, uint16(listIndex >> 16), uint16(listIndex)})
	}
}
