package records

import (
	"encoding/binary"
	"slices"

	"custody/internal/protocol"
)

// detailsBytesPerFilterWord makes the index cost 1/64 of the names and attributes, and gives a typical record 16 bits.
const detailsBytesPerFilterWord = 512

// directoryFilter is a Bloom filter of the directories above the names in one detailsBlock. Together, the filters are the
// index by sealed prefix. A removed name leaves its bits until its block is compacted. journal/listing-index.md has the alternatives.
type directoryFilter []uint64

func newDirectoryFilter(blockSize int) directoryFilter {
	return make(directoryFilter, 1+blockSize/detailsBytesPerFilterWord)
}

// locateBits returns three bits of one word.
func (f directoryFilter) locateBits(directory protocol.SegmentHash) (word *uint64, mask uint64) {
	return &f[int(directory>>18)%len(f)], 1<<(directory&63) | 1<<(directory>>6&63) | 1<<(directory>>12&63)
}

func (f directoryFilter) addDirectories(name protocol.SealedName) {
	for segment, rest, _ := name.CutSegment(); len(rest) > 0; segment, rest, _ = rest.CutSegment() {
		word, mask := f.locateBits(protocol.HashSegment(segment))
		*word |= mask
	}
}

func (f directoryFilter) mayContain(directory protocol.SegmentHash) bool {
	word, mask := f.locateBits(directory)
	return *word&mask == mask
}

// FindNamedObjects returns, in ID order, the documents from start on whose name isSelected accepts. Each such name must be below one of directories.
// isComplete is false if there are more than maxCount, or if a document has no name, and so may be below any directory.
func (t *Table) FindNamedObjects(
	directories []protocol.SegmentHash, start protocol.ObjectID, maxCount int, isSelected func(protocol.SealedName) bool,
) (found []*Object, isComplete bool) {
	if t.namedCount < t.GetDocumentCount() {
		return nil, false
	}
	for index := blockIndex(1); index <= t.details.blocks.GetLastIndex(); index++ {
		block := t.details.blocks.GetValue(index)
		if block.liveSize == 0 || !slices.ContainsFunc(directories, block.directories.mayContain) {
			continue
		}
		for offset := 0; offset < len(block.entries); {
			name, _, size := parseDetails(block.entries[offset:])
			if isSelected(name) {
				if _, owner := t.findOwner(index, offset); owner != nil && owner.kind == protocol.KindDocument && !owner.Label.Object.IsLess(start) {
					found = append(found, owner)
				}
			}
			offset += size
		}
		if len(found) > maxCount {
			return nil, false
		}
	}
	slices.SortFunc(found, func(left, right *Object) int { return slices.Compare(left.Label.Object[:], right.Label.Object[:]) })
	return found, true
}

// findOwner returns the object whose current details are the entry at offset, or nil if that entry is garbage.
func (t *Table) findOwner(block blockIndex, offset int) (Index, *Object) {
	index := Index(binary.LittleEndian.Uint32(t.details.blocks.GetValue(block).entries[offset:]))
	if owner := t.objects.GetValue(index); owner.detailsBlock == block && int(owner.detailsOffset) == offset {
		return index, owner
	}
	return 0, nil
}
