package protocol

import "encoding/binary"

// ObjectKind tells what an object contains. It follows from the ID, so a label on a disk shows it without the ledger.
type ObjectKind uint8

// The kinds.
const (
	KindDocument ObjectKind = iota
	KindParity
	KindChunk
)

var objectKindNames = map[ObjectKind]string{KindDocument: "document", KindParity: "parity", KindChunk: "chunk"}

func (k ObjectKind) String() string { return getEnumName(objectKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k ObjectKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *ObjectKind) UnmarshalText(text []byte) error {
	for kind, name := range objectKindNames {
		if name == string(text) {
			*k = kind
			return nil
		}
	}
	return NewError(CodeInvalid, "the object kind is %q, expected document, chunk or parity", text)
}

// parityMarker is in bytes 2 to 8 of the ID of a parity object. Bytes 0 and 1 select the group, and the rest has the stripe and the slot.
// The keyed hash of a name has these 56 bits once in 7e8 archives of 100 million documents, and the ledger refuses to store that name.
const parityMarker = "\x00parity"

const _ = uint(1<<16/MaxGroupCount - 2) // It fails to compile unless every group has a whole value of the first 2 bytes.

// NewParityID returns the ID of the parity object in one slot of a stripe.
func NewParityID(group GroupID, groupCount int, stripe StripeID, slot Slot) (id ObjectID) {
	binary.BigEndian.PutUint64(id[8:], uint64(stripe)*SlotCount+uint64(slot))
	copy(id[2:], parityMarker)
	id.setGroup(group, groupCount)
	return id
}

// setGroup chooses bytes 0 and 1 so that the ID is in the group whatever follows them.
func (id *ObjectID) setGroup(group GroupID, groupCount int) {
	binary.BigEndian.PutUint16(id[:], uint16((int(group)<<16+groupCount-1)/groupCount))
}

// tagMarker is in bytes 2 to 7 of the ID of a chunk, and of a document of a collection. Bytes 8 and 9 then have the tag: chunkFlag and a CollectionID.
// The keyed hash of a name has these 48 bits once in 3e6 archives of 100 million documents.
const (
	tagMarker = "\x00\xc5\x3a\x91\x6e\xd7"
	chunkFlag = 1 << 15
)

// CollectionID identifies a collection for the archive's lifetime, from 1 to MaxCollectionID.
type CollectionID uint16

// The limits of CollectionID.
const (
	NoCollection    CollectionID = 0 // The object is sealed under the archive's key, or is parity.
	MaxCollectionID CollectionID = chunkFlag - 1
)

// UploadID identifies the chunks of one version of a large document within its group and collection.
type UploadID uint32

// ChunkIndex identifies a chunk within its upload. The manifest has their order.
type ChunkIndex uint16

// NewCollectionDocumentID returns the ID of a document of a collection. It retains 64 bits of nameHash,
// so two names can have one ID, and only the sealed name of the record tells them apart.
func NewCollectionDocumentID(collection CollectionID, nameHash ObjectID) ObjectID {
	nameHash.setTag(uint16(collection))
	return nameHash
}

// NewChunkID returns the ID of a chunk, which has the group and the collection of its document. Consecutive chunks have different classes.
func NewChunkID(document ObjectID, groupCount int, upload UploadID, index ChunkIndex) (id ObjectID) {
	id.setGroup(document.GetGroup(groupCount), groupCount)
	id.setTag(chunkFlag | uint16(document.GetCollection()))
	binary.BigEndian.PutUint32(id[10:], uint32(upload))
	binary.BigEndian.PutUint16(id[14:], uint16(index))
	return id
}

func (id *ObjectID) setTag(tag uint16) {
	copy(id[2:], tagMarker)
	binary.BigEndian.PutUint16(id[8:], tag)
}

// getTag returns 0 for an ID without tagMarker.
func (id ObjectID) getTag() uint16 {
	if string(id[2:2+len(tagMarker)]) != tagMarker {
		return 0
	}
	return binary.BigEndian.Uint16(id[8:])
}

// GetCollection returns the collection of a document or chunk.
func (id ObjectID) GetCollection() CollectionID { return CollectionID(id.getTag() &^ chunkFlag) }

// GetUpload returns the upload of a chunk.
func (id ObjectID) GetUpload() UploadID { return UploadID(binary.BigEndian.Uint32(id[10:])) }

// GetChunkIndex returns the index of a chunk.
func (id ObjectID) GetChunkIndex() ChunkIndex { return ChunkIndex(binary.BigEndian.Uint16(id[14:])) }

// GetKind returns the kind of the object.
func (id ObjectID) GetKind() ObjectKind {
	switch {
	case id.IsParity():
		return KindParity
	case id.IsChunk():
		return KindChunk
	default:
		return KindDocument
	}
}

// GetRotationKind returns KindParity or KindDocument. Chunks rotate, evacuate and count as load like documents.
func (id ObjectID) GetRotationKind() ObjectKind {
	if id.IsParity() {
		return KindParity
	}
	return KindDocument
}

// IsChunk reports whether the object has KindChunk.
func (id ObjectID) IsChunk() bool { return id.getTag()&chunkFlag != 0 }

// IsParity reports whether the object has KindParity.
func (id ObjectID) IsParity() bool { return string(id[2:2+len(parityMarker)]) == parityMarker }

// SkipParity returns the lowest ID above those of all parity objects that are in the group of this parity object.
func (id ObjectID) SkipParity() (next ObjectID) {
	copy(next[:], id[:2+len(parityMarker)])
	next[1+len(parityMarker)]++
	return next
}

// SkipChunks is SkipParity for a chunk.
func (id ObjectID) SkipChunks() (next ObjectID) {
	copy(next[:], id[:2+len(tagMarker)])
	next[1+len(tagMarker)]++
	return next
}

// GetSlot returns the object's placement class, which is also its slot in any stripe.
func (id ObjectID) GetSlot() Slot { return Slot(id[len(id)-1] % SlotCount) }

// GetStripe returns the stripe of a parity object.
func (id ObjectID) GetStripe() StripeID {
	return StripeID(binary.BigEndian.Uint64(id[8:])/SlotCount) & MaxStripeID
}
