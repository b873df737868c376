package records

import (
	"encoding/binary"
	"slices"

	"custody/internal/protocol"
)

// A record of a version 2 snapshot has these fields. Integers are varints.
//
//	ID          the number of leading bytes shared with the previous record's ID, and the other bytes
//	batch       a reference, or 0 and then the transfer, each epoch's holder and time, and HeldSince
//	            version, size, digest, epoch and damage
//	name        the number of directory segments; for each a reference, or 0, a length and the segment; a length and the rest
//	attributes  all remaining bytes
//
// Reference n repeats the nth literal of its kind in the snapshot, where n is at most maxDictionaryLength.
const maxDictionaryLength = 1<<14 - 1

// batchFields are equal in the records of objects that have moved together.
type batchFields struct {
	transfer protocol.TransferID
	history
}

type recordEncoder struct {
	previousID protocol.ObjectID
	batches    map[batchFields]uint64
	segments   map[string]uint64
	scratch    []byte
}

func newRecordEncoder() recordEncoder {
	return recordEncoder{batches: map[batchFields]uint64{}, segments: map[string]uint64{}}
}

func addLiteral[Key comparable](dictionary map[Key]uint64, literal Key) {
	if len(dictionary) < maxDictionaryLength {
		dictionary[literal] = uint64(len(dictionary) + 1)
	}
}

func appendWithLength(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// appendRecord appends the length and the encoding of record.
func (e *recordEncoder) appendRecord(buffer []byte, record protocol.Record) []byte {
	label, sharedSize := &record.Label, 0
	for sharedSize < len(label.Object) && label.Object[sharedSize] == e.previousID[sharedSize] {
		sharedSize++
	}
	e.previousID = label.Object
	fields := append(append(e.scratch[:0], byte(sharedSize)), label.Object[sharedSize:]...)
	fields = e.appendBatch(fields, batchFields{label.Transfer, history{epochs: record.History, heldSince: record.HeldSince}})
	fields = binary.AppendUvarint(binary.AppendUvarint(fields, uint64(label.Version)), uint64(label.Size))
	fields = append(fields, label.Digest[:]...)
	fields = binary.AppendUvarint(binary.AppendUvarint(fields, record.Epoch), uint64(record.Damage))
	e.scratch = append(e.appendName(fields, record.Name), record.Attributes...)
	return appendWithLength(buffer, e.scratch)
}

func (e *recordEncoder) appendBatch(fields []byte, batch batchFields) []byte {
	reference := e.batches[batch]
	fields = binary.AppendUvarint(fields, reference)
	if reference != 0 {
		return fields
	}
	addLiteral(e.batches, batch)
	fields = binary.AppendUvarint(fields, uint64(batch.transfer))
	for _, epoch := range batch.epochs {
		fields = binary.AppendUvarint(binary.AppendUvarint(fields, uint64(epoch.Holder)), uint64(epoch.CommittedAt))
	}
	return binary.AppendUvarint(fields, uint64(batch.heldSince))
}

func (e *recordEncoder) appendName(fields []byte, name protocol.SealedName) []byte {
	var directoryCount uint64
	for _, rest, _ := name.CutSegment(); len(rest) > 0; _, rest, _ = rest.CutSegment() {
		directoryCount++
	}
	fields = binary.AppendUvarint(fields, directoryCount)
	for range directoryCount {
		var segment []byte
		segment, name, _ = name.CutSegment()
		reference := e.segments[string(segment)]
		fields = binary.AppendUvarint(fields, reference)
		if reference == 0 {
			addLiteral(e.segments, string(segment))
			fields = appendWithLength(fields, segment)
		}
	}
	return appendWithLength(fields, name)
}

// Decoder retains the literals of one snapshot for Table.RestoreRecords. It starts from the zero value.
type Decoder struct {
	previousID protocol.ObjectID
	batches    []batchFields
	segments   [][]byte
	name       protocol.SealedName

	unread      []byte // Of the current record.
	isMalformed bool
}

// decodeRecord returns a record whose slices are valid until the next call, and while fields is unchanged.
func (d *Decoder) decodeRecord(fields []byte) (record protocol.Record, isValid bool) {
	d.unread = fields
	label := &record.Label
	suffix := d.previousID[d.readBounded(len(d.previousID)):]
	copy(suffix, d.readBytes(len(suffix)))
	batch := d.readBatch()
	label.Object, label.Transfer, record.History, record.HeldSince = d.previousID, batch.transfer, batch.epochs, batch.heldSince
	label.Version, label.Size = protocol.Version(d.readInteger()), int64(d.readInteger())
	copy(label.Digest[:], d.readBytes(len(label.Digest)))
	record.Epoch, record.Damage = d.readInteger(), protocol.Code(d.readInteger())
	record.Name = d.readName()
	record.Attributes = d.unread
	return record, !d.isMalformed
}

func (d *Decoder) readBatch() (batch batchFields) {
	if reference := d.readBounded(len(d.batches)); reference != 0 {
		return d.batches[reference-1]
	}
	batch.transfer = protocol.TransferID(d.readInteger())
	for index := range batch.epochs {
		batch.epochs[index] = protocol.EpochRecord{Holder: protocol.PeerID(d.readInteger()), CommittedAt: protocol.Timestamp(d.readInteger())}
	}
	batch.heldSince = protocol.Timestamp(d.readInteger())
	if len(d.batches) < maxDictionaryLength {
		d.batches = append(d.batches, batch)
	}
	return batch
}

func (d *Decoder) readName() protocol.SealedName {
	d.name = d.name[:0]
	for range d.readBounded(len(d.unread)) {
		d.name = d.name.AppendSegment(d.readSegment())
		if len(d.name) > protocol.MaxSealedNameSize {
			d.isMalformed = true
			return nil
		}
	}
	d.name = append(d.name, d.readWithLength()...)
	return d.name
}

func (d *Decoder) readSegment() []byte {
	if reference := d.readBounded(len(d.segments)); reference != 0 {
		return d.segments[reference-1]
	}
	segment := d.readWithLength()
	if len(d.segments) < maxDictionaryLength {
		d.segments = append(d.segments, slices.Clone(segment))
	}
	return segment
}

func (d *Decoder) readInteger() uint64 {
	value, size := binary.Uvarint(d.unread)
	if size <= 0 {
		d.isMalformed = true
		return 0
	}
	d.unread = d.unread[size:]
	return value
}

// readBounded reads an integer that must not exceed limit.
func (d *Decoder) readBounded(limit int) int {
	value := d.readInteger()
	if value > uint64(limit) {
		d.isMalformed = true
		return 0
	}
	return int(value)
}

func (d *Decoder) readWithLength() []byte { return d.readBytes(d.readBounded(len(d.unread))) }

func (d *Decoder) readBytes(size int) (value []byte) {
	if size > len(d.unread) {
		d.isMalformed = true
		return nil
	}
	value, d.unread = d.unread[:size], d.unread[size:]
	return value
}
