package directory

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"custody/internal/protocol"
)

// peerStore is an ordered map from IDs to records, in a few arrays without pointers.
type peerStore struct {
	codec   recordCodec
	buckets [peerBucketCount]peerBucket
	// Element i counts the unexpired records in the buckets up to and including i.
	recordCounts cumulativeCounts
	expiredCount int
}

// peerBucket has the peers whose IDs share their high byte, in ID order. An ID is in ids or in expired, never in both.
type peerBucket struct {
	ids     []protocol.PeerID
	offsets []uint32 // Of each ID's record in packed.
	packed  []byte
	expired []expiredPeer
}

type cumulativeCounts [peerBucketCount]int32

func (c *cumulativeCounts) addToBucket(highByte int, delta int32) {
	for ; highByte < peerBucketCount; highByte++ {
		c[highByte] += delta
	}
}

func (c *cumulativeCounts) getTotal() int { return int(c[peerBucketCount-1]) }

// splitIndex converts an index over all buckets to a bucket and an index in it.
func (c *cumulativeCounts) splitIndex(index int) (highByte, localIndex int) {
	highByte, _ = slices.BinarySearch(c[:], int32(index+1))
	if highByte > 0 {
		index -= int(c[highByte-1])
	}
	return highByte, index
}

func getHighByte(id protocol.PeerID) int { return int(id >> 56) }

// replaceElements is slices.Replace with little spare capacity, which would otherwise be a third of a table.
func replaceElements[Element any](elements []Element, start, end int, inserted ...Element) []Element {
	if length := len(elements) - (end - start) + len(inserted); length > cap(elements) || length < cap(elements)*3/4 {
		resized := slices.Grow([]Element(nil), length+length/128)
		return append(append(append(resized, elements[:start]...), inserted...), elements[end:]...)
	}
	return slices.Replace(elements, start, end, inserted...)
}

func (b *peerBucket) getOffset(index int) int {
	if index == len(b.offsets) {
		return len(b.packed)
	}
	return int(b.offsets[index])
}

func (b *peerBucket) getPacked(index int) []byte {
	return b.packed[b.offsets[index]:b.getOffset(index+1)]
}

func (b *peerBucket) replacePacked(index int, packed []byte) {
	start, end := b.getOffset(index), b.getOffset(index+1)
	b.packed = replaceElements(b.packed, start, end, packed...)
	for index++; index < len(b.offsets); index++ {
		b.offsets[index] += uint32(len(packed) - (end - start))
	}
}

func (b *peerBucket) searchExpired(id protocol.PeerID) (index int, found bool) {
	return sort.Find(len(b.expired), func(index int) int { return cmp.Compare(id, b.expired[index].getID(getHighByte(id))) })
}

// getFlags returns zero for an unknown peer.
func (s *peerStore) getFlags(id protocol.PeerID) peerFlags {
	b := &s.buckets[getHighByte(id)]
	if index, found := slices.BinarySearch(b.ids, id); found {
		return peerFlags(b.packed[b.offsets[index]])
	}
	if record, found := s.getRecord(id); found {
		return peerFlags(record.State) | flagHasAbsence | flagAbsent
	}
	return 0
}

func (s *peerStore) getRecord(id protocol.PeerID) (protocol.PeerRecord, bool) {
	b := &s.buckets[getHighByte(id)]
	if index, found := slices.BinarySearch(b.ids, id); found {
		return s.codec.unpackRecord(id, b.getPacked(index)), true
	}
	if index, found := b.searchExpired(id); found {
		return b.expired[index].getRecord(getHighByte(id)), true
	}
	return protocol.PeerRecord{}, false
}

// getIDAt numbers the unexpired peers in ID order.
func (s *peerStore) getIDAt(index int) protocol.PeerID {
	highByte, localIndex := s.recordCounts.splitIndex(index)
	return s.buckets[highByte].ids[localIndex]
}

func (s *peerStore) putRecord(record *protocol.PeerRecord, flags peerFlags) {
	highByte := getHighByte(record.ID)
	b := &s.buckets[highByte]
	if record.IsExpired() && record.Revision <= maxExpiredRevision {
		s.removeRecord(record.ID)
		index, _ := b.searchExpired(record.ID)
		b.expired = replaceElements(b.expired, index, index, newExpiredPeer(record))
		s.expiredCount++
		return
	}
	index, found := slices.BinarySearch(b.ids, record.ID)
	if !found {
		s.removeRecord(record.ID)
		b.ids, b.offsets = replaceElements(b.ids, index, index, record.ID), replaceElements(b.offsets, index, index, uint32(b.getOffset(index)))
		s.recordCounts.addToBucket(highByte, 1)
	}
	b.replacePacked(index, s.codec.packRecord(make([]byte, 0, 128), record, flags))
}

func (s *peerStore) removeRecord(id protocol.PeerID) {
	b := &s.buckets[getHighByte(id)]
	if index, found := slices.BinarySearch(b.ids, id); found {
		b.replacePacked(index, nil)
		b.ids, b.offsets = replaceElements(b.ids, index, index+1), replaceElements(b.offsets, index, index+1)
		s.recordCounts.addToBucket(getHighByte(id), -1)
	} else if index, found := b.searchExpired(id); found {
		b.expired = replaceElements(b.expired, index, index+1)
		s.expiredCount--
	}
}

// iterateUnexpired yields the unexpired records in ID order. yield may replace the record that it gets by another unexpired one.
func (s *peerStore) iterateUnexpired(yield func(protocol.PeerRecord) bool) {
	for highByte := range s.buckets {
		b := &s.buckets[highByte]
		for index, id := range b.ids {
			if !yield(s.codec.unpackRecord(id, b.getPacked(index))) {
				return
			}
		}
	}
}

// iterateRange yields the records from first to last, which share their high byte, in ID order and including expired ones.
func (s *peerStore) iterateRange(first, last protocol.PeerID) iter.Seq[protocol.PeerRecord] {
	return func(yield func(protocol.PeerRecord) bool) {
		highByte := getHighByte(first)
		b := &s.buckets[highByte]
		index, _ := slices.BinarySearch(b.ids, first)
		expiredIndex, _ := b.searchExpired(first)
		for index < len(b.ids) || expiredIndex < len(b.expired) {
			var record protocol.PeerRecord
			if index == len(b.ids) || expiredIndex < len(b.expired) && b.expired[expiredIndex].getID(highByte) < b.ids[index] {
				record = b.expired[expiredIndex].getRecord(highByte)
				expiredIndex++
			} else {
				record = s.codec.unpackRecord(b.ids[index], b.getPacked(index))
				index++
			}
			if record.ID > last || !yield(record) {
				return
			}
		}
	}
}

// IterateAllRecords yields every record in ID order, including the expired ones. The table must not change meanwhile.
func (p *Peers) IterateAllRecords(yield func(protocol.PeerRecord) bool) {
	for highByte := range uint16(peerBucketCount) {
		for record := range p.iteratePart(firstPeerBucket+highByte, 0, 0) {
			if !yield(record) {
				return
			}
		}
	}
}

// IterateRing yields the ID of every unexpired peer once, in order from start and wrapping around.
// The table must not change meanwhile.
func (p *Peers) IterateRing(start protocol.PeerID) iter.Seq[protocol.PeerID] {
	return func(yield func(protocol.PeerID) bool) {
		startIndex, _ := slices.BinarySearch(p.store.buckets[getHighByte(start)].ids, start)
		for step := range peerBucketCount + 1 {
			ids := p.store.buckets[(getHighByte(start)+step)%peerBucketCount].ids
			switch step {
			case 0:
				ids = ids[startIndex:]
			case peerBucketCount:
				ids = ids[:startIndex]
			}
			for _, id := range ids {
				if !yield(id) {
					return
				}
			}
		}
	}
}
