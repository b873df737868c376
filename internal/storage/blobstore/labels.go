package blobstore

import (
	"bytes"
	"io"
	"slices"

	"custody/internal/base/fsutil"
)

// maxLabelReadCount bounds the reads of a label file that keeps returning different contents.
const maxLabelReadCount = 3

// slotListing is the contents of a range of the label file.
type slotListing struct {
	valid        []slot    // In file order, including repaired ones.
	damaged      extentSet // Slots that are unreadable, or neither free nor valid.
	marked       extentSet // Free slots that have their marker.
	hasReadError bool
}

func (l *slotListing) countDamaged() int { return int(l.damaged.getLength() / slotSize) }

// readLabels reads a range of the label file until two consecutive reads agree.
// A slot is valid if any of the reads shows it so, and therefore one wrong read hides no copy.
func readLabels(labels io.ReaderAt, within extent) (merged []byte, unreadableOffsets []int64) {
	merged = make([]byte, within.getLength())
	var contents []byte
	for range maxLabelReadCount {
		previous := contents
		contents, unreadableOffsets = fsutil.ReadPages(labels, within.start, within.getLength())
		isConfirmed := bytes.Equal(contents, previous)
		if clear(previous); isConfirmed {
			break
		}
		for offset := 0; offset < len(merged); offset += slotSize {
			if isValidSlot(contents[offset:]) || !isValidSlot(merged[offset:]) {
				copy(merged[offset:][:slotSize], contents[offset:])
			}
		}
	}
	clear(contents)
	return merged, unreadableOffsets
}

func isValidSlot(encoded []byte) bool {
	_, isValid := decodeSlot((*[slotSize]byte)(encoded), 0)
	return isValid
}

// listSlots decodes a range of the label file, and repairs the slots that it can.
func listSlots(labels, objects io.ReaderAt, within extent) (listing slotListing) {
	contents, unreadableOffsets := readLabels(labels, within)
	defer clear(contents)
	for offset := within.start; offset < within.end; offset += slotSize {
		encoded := [slotSize]byte(contents[offset-within.start:])
		_, isUnreadable := slices.BinarySearch(unreadableOffsets, fsutil.AlignDown(offset, fsutil.PageSize))
		if !isUnreadable && isFreeSlot(&encoded) {
			if encoded[markerOffset] == getFreeMarker(offset) {
				listing.marked.addExtent(extent{offset, offset + slotSize})
			}
			continue
		}
		decoded, isValid := decodeSlot(&encoded, offset)
		if !isValid {
			decoded, isValid = repairSlot(encoded, offset, objects)
		}
		if isValid {
			listing.valid = append(listing.valid, decoded)
		} else {
			listing.damaged.addExtent(extent{offset, offset + slotSize})
		}
	}
	listing.hasReadError = len(unreadableOffsets) > 0
	return listing
}

// isFreeSlot ignores the marker, and tolerates one damaged byte, which is no key.
func isFreeSlot(encoded *[slotSize]byte) bool {
	return bytes.Count(encoded[:markerOffset], []byte{0}) >= markerOffset-1
}

// getFreeMarker is never zero. It depends on the page, so that a read of the wrong sector rarely matches it.
func getFreeMarker(slotOffset int64) byte { return byte(1 + slotOffset/fsutil.PageSize%255) }
