package records

import (
	"encoding/binary"

	"custody/internal/core/ledger/slab"
	"custody/internal/protocol"
)

const (
	// maxDetailsBlockSize keeps an offset within 16 bits, and the compaction of one block short.
	maxDetailsBlockSize = 32 << 10
	// An entry is the index of its object in ownerSize bytes, two lengths as varints, the sealed name and the attributes.
	ownerSize = 4
)

type blockIndex uint32

type detailsBlock struct {
	entries     []byte
	liveSize    int
	directories directoryFilter
}

// detailsArena stores sealed names and attributes, which no handoff reads, in append-only blocks.
// No byte is ever overwritten, so a slice of an entry stays valid in a reply.
type detailsArena struct {
	blocks   slab.Slab[blockIndex, detailsBlock]
	open     blockIndex // Receives new entries.
	liveSize int
}

// parseDetails returns the fields and the size of the first of entries. An empty field is nil.
func parseDetails(entries []byte) (name protocol.SealedName, attributes []byte, size int) {
	nameSize, firstSize := binary.Uvarint(entries[ownerSize:])
	attributesSize, secondSize := binary.Uvarint(entries[ownerSize+firstSize:])
	nameStart := ownerSize + firstSize + secondSize
	nameEnd := nameStart + int(nameSize)
	size = nameEnd + int(attributesSize)
	if nameEnd > nameStart {
		name = entries[nameStart:nameEnd:nameEnd]
	}
	if size > nameEnd {
		attributes = entries[nameEnd:size:size]
	}
	return name, attributes, size
}

// GetDetails returns nil for an empty field. The caller must not modify the results.
func (t *Table) GetDetails(source *Object) (name protocol.SealedName, attributes []byte) {
	if source.detailsBlock != 0 {
		name, attributes, _ = parseDetails(t.details.blocks.GetValue(source.detailsBlock).entries[source.detailsOffset:])
	}
	return name, attributes
}

// SetDetails requires a name and attributes within the limits of package protocol.
func (t *Table) SetDetails(target *Object, name protocol.SealedName, attributes []byte) {
	t.removeDetails(target)
	t.addDetails(t.FindIndex(target.Label.Object), name, attributes)
}

// DescribeObject gives a record of that version its details, unless it has a name.
func (t *Table) DescribeObject(details *protocol.Describe) {
	if target := t.FindObject(details.Object); target != nil && target.Label.Version == details.Version {
		if name, _ := t.GetDetails(target); len(name) == 0 {
			t.SetDetails(target, details.Name, details.Attributes)
		}
	}
}

// addDetails requires that the object at owner has none.
func (t *Table) addDetails(owner Index, name protocol.SealedName, attributes []byte) {
	if len(name) > 0 {
		t.namedCount++
	} else if len(attributes) == 0 {
		return
	}
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, ownerSize+2*binary.MaxVarintLen16), uint32(owner))
	header = binary.AppendUvarint(binary.AppendUvarint(header, uint64(len(name))), uint64(len(attributes)))
	arena, size := &t.details, len(header)+len(name)+len(attributes)
	previous := arena.open
	if previous == 0 || arena.blocks.GetValue(previous).getFreeSize() < size {
		arena.open = arena.blocks.AllocateValue()
		capacity := max(size, min(arena.liveSize/4, maxDetailsBlockSize))
		*arena.blocks.GetValue(arena.open) = detailsBlock{entries: make([]byte, 0, capacity), directories: newDirectoryFilter(capacity)}
	}
	block, target := arena.blocks.GetValue(arena.open), t.objects.GetValue(owner)
	target.detailsBlock, target.detailsOffset = arena.open, uint16(len(block.entries))
	block.entries = append(append(append(block.entries, header...), name...), attributes...)
	block.directories.addDirectories(name)
	block.liveSize += size
	arena.liveSize += size
	if previous != 0 {
		t.compactBlock(previous)
	}
}

func (b *detailsBlock) getFreeSize() int { return cap(b.entries) - len(b.entries) }

func (t *Table) removeDetails(target *Object) {
	if index := target.detailsBlock; index != 0 {
		t.detachDetails(target)
		t.compactBlock(index)
	}
}

func (t *Table) detachDetails(target *Object) {
	block := t.details.blocks.GetValue(target.detailsBlock)
	name, _, size := parseDetails(block.entries[target.detailsOffset:])
	if len(name) > 0 {
		t.namedCount--
	}
	block.liveSize -= size
	t.details.liveSize -= size
	target.detailsBlock, target.detailsOffset = 0, 0
}

// compactBlock frees a closed block of which over a quarter is garbage, and appends its live entries again.
func (t *Table) compactBlock(index blockIndex) {
	block := t.details.blocks.GetValue(index)
	if index == t.details.open || 4*block.liveSize >= 3*len(block.entries) {
		return
	}
	for offset := 0; block.liveSize > 0; {
		name, attributes, size := parseDetails(block.entries[offset:])
		if owner, target := t.findOwner(index, offset); target != nil {
			t.detachDetails(target)
			t.addDetails(owner, name, attributes)
		}
		offset += size
	}
	t.details.blocks.FreeValue(index)
}
