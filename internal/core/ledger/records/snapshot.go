package records

import (
	"encoding/binary"
	"slices"

	"custody/internal/protocol"
)

// In a snapshot each record follows its length as a varint, and a zero length follows the last record.

// Encoder implements statemachine.SnapshotEncoder. It encodes the records that a table had at BeginSnapshot
// while they continue to change. A record that may be about to change is encoded at once, out of ID order.
type Encoder struct {
	table     *Table
	records   recordEncoder
	pending   []byte                     // Starts the next part.
	trailer   []byte                     // Follows the last record.
	nextID    protocol.ObjectID          // Every record with a lower ID is encoded.
	preserved map[protocol.ObjectID]bool // IDs from nextID on that are encoded, or had no record at BeginSnapshot.
}

// BeginSnapshot returns an encoder of header, the current records and trailer.
func (t *Table) BeginSnapshot(header, trailer []byte) *Encoder {
	encoder := &Encoder{table: t, records: newRecordEncoder(), preserved: map[protocol.ObjectID]bool{}, pending: header, trailer: trailer}
	t.encoders = append(t.encoders, encoder)
	return encoder
}

// EstimateSize returns a capacity that usually suffices for the whole snapshot.
func (e *Encoder) EstimateSize() int {
	const fixedFieldsSize = 56 // The digest, most of the ID, and a few varints.
	return len(e.pending) + e.table.index.Len()*fixedFieldsSize + e.table.details.liveSize + 1 + len(e.trailer)
}

// AppendPart appends the next part of the snapshot to buffer. It appends no record in ID order once buffer has sizeLimit bytes.
func (e *Encoder) AppendPart(buffer []byte, sizeLimit int) (extended []byte, isLast bool) {
	buffer, e.pending = append(buffer, e.pending...), nil
	for current := range e.table.IterateObjects(e.nextID) {
		if len(buffer) >= sizeLimit {
			e.nextID = current.Label.Object
			return buffer, false
		}
		if !e.preserved[current.Label.Object] {
			buffer = e.records.appendRecord(buffer, e.table.BuildRecord(current))
		}
	}
	e.Cancel()
	return append(append(buffer, 0), e.trailer...), true
}

// Cancel detaches the encoder from its table.
func (e *Encoder) Cancel() {
	e.table.encoders = slices.DeleteFunc(e.table.encoders, func(other *Encoder) bool { return other == e })
}

// preserveObject must run before the record of id is inserted, changed or removed. current is nil if there is none.
func (t *Table) preserveObject(id protocol.ObjectID, current *Object) {
	for _, encoder := range t.encoders {
		if id.IsLess(encoder.nextID) || encoder.preserved[id] {
			continue
		}
		encoder.preserved[id] = true
		if current != nil {
			encoder.pending = encoder.records.appendRecord(encoder.pending, t.BuildRecord(current))
		}
	}
}

// RestoreRecords inserts the whole records at the start of encoded, and returns the other bytes. isLast means
// that it has also consumed the zero length. All calls for one snapshot must pass the same decoder.
func (t *Table) RestoreRecords(decoder *Decoder, encoded []byte) (rest []byte, isLast bool, err error) {
	for {
		size, start := binary.Uvarint(encoded)
		switch {
		case start < 0:
			return nil, false, protocol.NewError(protocol.CodeInvalid, "the length of snapshot record %d exceeds 64 bits", t.index.Len())
		case start == 0 || size > uint64(len(encoded)-start):
			return encoded, false, nil
		case size == 0:
			return encoded[start:], true, nil
		}
		end := start + int(size)
		record, isValid := decoder.decodeRecord(encoded[start:end])
		if !isValid {
			return nil, false, protocol.NewError(protocol.CodeInvalid, "snapshot record %d is malformed", t.index.Len())
		}
		if err := t.RestoreRecord(record); err != nil {
			return nil, false, err
		}
		encoded = encoded[end:]
	}
}

// RestoreRecord inserts a record of a snapshot, unless it is too large or repeats an ID.
func (t *Table) RestoreRecord(record protocol.Record) error {
	if len(record.Name) > protocol.MaxSealedNameSize || len(record.Attributes) > protocol.MaxAttributesSize {
		return protocol.NewError(protocol.CodeInvalid, "snapshot record of object %s has a name of %d bytes and attributes of %d, expected at most %d and %d",
			record.Label.Object, len(record.Name), len(record.Attributes), protocol.MaxSealedNameSize, protocol.MaxAttributesSize)
	}
	if t.FindIndex(record.Label.Object) != 0 {
		return protocol.NewError(protocol.CodeInvalid, "snapshot has two records of object %s", record.Label.Object)
	}
	t.InsertObject(record)
	return nil
}
