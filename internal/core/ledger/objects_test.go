package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"custody/internal/protocol"
)

// The IDs share few prefixes, and the details are large enough to fill and compact many blocks.
func TestStorageAgreesWithAMapOfRecords(t *testing.T) {
	l, expected, random := New(protocol.Route{Position: 1}), map[protocol.ObjectID]protocol.Record{}, rand.New(rand.NewPCG(1, 2))
	for step := range 100_000 {
		id := protocol.ObjectID{0: byte(random.IntN(8)), 15: byte(random.IntN(100))}
		record, target := expected[id], l.findObject(id)
		switch action := random.IntN(6); {
		case target == nil:
			record.Label = protocol.Label{Object: id, Size: random.Int64N(1000)}
			l.insertObject(record)
		case action == 0:
			l.removeObject(target)
			delete(expected, id)
			continue
		case action == 1:
			record.Damage = protocol.CodeUnrecovered
			l.setDamage(target, record.Damage)
		case action <= 3:
			record.Name, record.Attributes = bytes.Repeat([]byte{0, 1, byte(step)}, 20*random.IntN(5)), bytes.Repeat([]byte{byte(step)}, 90*random.IntN(5))
			l.setDetails(target, record.Name, record.Attributes)
		default:
			epoch := protocol.EpochRecord{Holder: protocol.PeerID(1 + random.IntN(2)), CommittedAt: protocol.Timestamp(step / 20_000)}
			if record.GetHolder() != epoch.Holder {
				record.HeldSince = epoch.CommittedAt
			}
			copy(record.History[1:], record.History[:])
			record.History[0], record.Epoch, record.Label.Size = epoch, record.Epoch+1, random.Int64N(1000)
			record.Damage = protocol.CodeOK
			l.beginEpoch(target, record.Label, epoch.Holder, epoch.CommittedAt)
		}
		if expected[id] = record; step%1000 == 0 {
			restored, err := DecodeSnapshot(l.EncodeSnapshot())
			if err != nil {
				t.Fatal(err)
			}
			expectRecords(t, l, expected)
			expectRecords(t, restored, expected)
		}
	}
}

func expectRecords(t *testing.T, l *Ledger, expected map[protocol.ObjectID]protocol.Record) {
	t.Helper()
	var byteCount, damagedCount, namelessCount int64
	for id, record := range expected {
		if actual := l.buildRecord(l.findObject(id)); !bytes.Equal(protocol.Encode(&actual), protocol.Encode(&record)) {
			t.Fatalf("the record is %+v, expected %+v", actual, record)
		}
		byteCount += record.Label.Size
		if record.Damage != protocol.CodeOK {
			damagedCount++
		}
		if len(record.Name) == 0 {
			namelessCount++
		}
	}
	status := l.GetStatus(&protocol.GetGroupStatus{}, 0, 0)
	totals := [...]int64{status.ObjectCount, status.ByteCount, status.DamagedCount, l.unrecoveredCount, status.NamelessCount}
	if expectedTotals := [...]int64{int64(len(expected)), byteCount, damagedCount, damagedCount, namelessCount}; totals != expectedTotals {
		t.Fatalf("the totals are %v, expected %v", totals, expectedTotals)
	}
	arenaSize := 0
	for index := range l.details.blocks.lastIndex {
		arenaSize += len(l.details.blocks.getValue(index + 1).entries)
	}
	if limit := l.details.liveSize*4/3 + maxDetailsBlockSize; arenaSize > limit {
		t.Fatalf("the arena has %d bytes, expected at most %d", arenaSize, limit)
	}
	if historyCount := int(l.histories.lastIndex) - len(l.histories.freeIndexes); historyCount > len(expected) {
		t.Fatalf("%d histories are allocated for %d records", historyCount, len(expected))
	}
}

func TestScanInPartsVisitsEachRemainingObjectOnce(t *testing.T) {
	a, visitCounts, partCount := newRotatedArchive(2*scanPartLength+1, 100), map[protocol.ObjectID]int{}, 1
	var cursor ScanCursor
	for ; !a.ScanCopies(&cursor, func(held HeldCopy) { visitCounts[held.Ref.Object]++ }); partCount++ {
		for _, batch := range a.batches {
			a.removeObject(a.findObject(batch[partCount]))
		}
	}
	for record := range a.IterateRecords() {
		if count := visitCounts[record.Label.Object]; count != 1 || partCount != 3 {
			t.Fatalf("%d parts visited object %s %d times, expected 3 parts and 1 visit", partCount, record.Label.Object, count)
		}
	}
}
