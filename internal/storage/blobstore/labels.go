package blobstore

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"slices"

	"custody/internal/base/fsutil"
)

// maxLabelReadCount bounds the reads of a label file that keeps returning different contents.
const maxLabelReadCount = 3

// slotListing is the contents of a range of the label file.
type slotListing struct {
	valid        []slot    // In file order, including repaired ones.
	damaged      extentSet // Slots that are unreadable, or neither free nor valid.
	hasReadError bool
}

func (l *slotListing) countDamaged() int { return int(l.damaged.getLength() / slotSize) }

// listSlots reads a range of the label file until two consecutive reads agree.
// A slot is valid if any of the reads shows it so, and therefore one wrong read hides no copy.
func listSlots(labels, objects io.ReaderAt, within extent) (listing slotListing) {
	valid := map[int64]slot{}
	var contents []byte
	var unreadableOffsets []int64
	for range maxLabelReadCount {
		previous := contents
		if contents, unreadableOffsets = fsutil.ReadPages(labels, within.start, within.getLength()); bytes.Equal(contents, previous) {
			break
		}
		for offset := within.start; offset < within.end; offset += slotSize {
			if decoded, isValid := decodeSlot((*[slotSize]byte)(contents[offset-within.start:]), offset); isValid {
				valid[offset] = decoded
			}
		}
	}
	for offset := within.start; offset < within.end; offset += slotSize {
		encoded := [slotSize]byte(contents[offset-within.start:])
		_, isUnreadable := slices.BinarySearch(unreadableOffsets, fsutil.AlignDown(offset, fsutil.PageSize))
		if _, isValid := valid[offset]; isValid || !isUnreadable && isFreeSlot(&encoded) {
			continue
		}
		if repaired, isRepaired := repairSlot(encoded, offset, objects); isRepaired {
			valid[offset] = repaired
		} else {
			listing.damaged.addExtent(extent{offset, offset + slotSize})
		}
	}
	clear(contents)
	listing.hasReadError = len(unreadableOffsets) > 0
	listing.valid = slices.SortedFunc(maps.Values(valid), func(a, b slot) int { return cmp.Compare(a.slotOffset, b.slotOffset) })
	return listing
}

// isFreeSlot tolerates one damaged byte, which is no key.
func isFreeSlot(encoded *[slotSize]byte) bool {
	return bytes.Count(encoded[:], []byte{0}) >= slotSize-1
}
