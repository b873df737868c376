package records

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"custody/internal/protocol"
)

type idleObserver struct{}

func (idleObserver) HandleNewVersion(*Object)    {}
func (idleObserver) HandleEndingVersion(*Object) {}
func (idleObserver) HandleCopyChange(*Object)    {}

// The IDs share few prefixes, and the details are large enough to fill and compact many blocks.
func TestStorageAgreesWithAMapOfRecords(t *testing.T) {
	table, expected, random := NewTable(idleObserver{}), map[protocol.ObjectID]protocol.Record{}, rand.New(rand.NewPCG(1, 2))
	for step := range 100_000 {
		id := protocol.ObjectID{0: byte(random.IntN(8)), 15: byte(random.IntN(100))}
		record, target := expected[id], table.FindObject(id)
		switch action := random.IntN(6); {
		case target == nil:
			record.Label = protocol.Label{Object: id, Size: random.Int64N(1000)}
			table.InsertObject(record)
		case action == 0:
			table.RemoveObject(target)
			delete(expected, id)
			continue
		case action == 1:
			record.Damage = protocol.CodeUnrecovered
			table.SetDamage(target, record.Damage)
		case action <= 3:
			record.Name, record.Attributes = bytes.Repeat([]byte{0, 1, byte(step)}, 20*random.IntN(5)), bytes.Repeat([]byte{byte(step)}, 90*random.IntN(5))
			table.SetDetails(target, record.Name, record.Attributes)
		default:
			epoch := protocol.EpochRecord{Holder: protocol.PeerID(1 + random.IntN(2)), CommittedAt: protocol.Timestamp(step / 20_000)}
			if record.GetHolder() != epoch.Holder {
				record.HeldSince = epoch.CommittedAt
			}
			copy(record.History[1:], record.History[:])
			record.History[0], record.Epoch, record.Label.Size = epoch, record.Epoch+1, random.Int64N(1000)
			record.Damage = protocol.CodeOK
			table.BeginEpoch(target, record.Label, record.Epoch, epoch)
		}
		expected[id] = record
		if step%1000 == 0 {
			encoded, _ := table.BeginSnapshot(nil, nil).AppendPart(nil, math.MaxInt)
			restored := NewTable(idleObserver{})
			if rest, isLast, err := restored.RestoreRecords(&Decoder{}, encoded); len(rest) > 0 || !isLast || err != nil || len(table.encoders) > 0 {
				t.Fatalf("%d bytes remain, isLast is %t, the error is %v, and %d encoders are attached", len(rest), isLast, err, len(table.encoders))
			}
			expectRecords(t, table, expected)
			expectRecords(t, restored, expected)
		}
	}
}

func expectRecords(t *testing.T, table *Table, expected map[protocol.ObjectID]protocol.Record) {
	t.Helper()
	var byteCount, damagedCount, namelessCount int64
	for id, record := range expected {
		if actual := table.BuildRecord(table.FindObject(id)); !bytes.Equal(protocol.Encode(&actual), protocol.Encode(&record)) {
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
	status := table.Summarize(false, 0, 0)
	totals := [...]int64{status.ObjectCount, status.ByteCount, status.DamagedCount, table.GetUnrecoveredCount(), status.NamelessCount}
	if expectedTotals := [...]int64{int64(len(expected)), byteCount, damagedCount, damagedCount, namelessCount}; totals != expectedTotals {
		t.Fatalf("the totals are %v, expected %v", totals, expectedTotals)
	}
	arenaSize := 0
	for index := range table.details.blocks.GetLastIndex() {
		arenaSize += len(table.details.blocks.GetValue(index + 1).entries)
	}
	if limit := table.details.liveSize*4/3 + maxDetailsBlockSize; arenaSize > limit {
		t.Fatalf("the arena has %d bytes, expected at most %d", arenaSize, limit)
	}
	historyCount, histories := 0, &table.histories[protocol.KindDocument]
	for index := range histories.GetLastIndex() {
		if *histories.GetValue(index + 1) != (sharedHistory{}) {
			historyCount++
		}
	}
	if historyCount > len(expected) {
		t.Fatalf("%d histories are allocated for %d records", historyCount, len(expected))
	}
}

func TestScanInPartsVisitsEachRemainingObjectOnce(t *testing.T) {
	const objectCount, batchLength = 2*scanPartLength + 1, 100
	getID := func(index int) protocol.ObjectID { return protocol.ObjectID{byte(index), byte(index >> 8)} }
	table, visitCounts, partCount := NewTable(idleObserver{}), map[protocol.ObjectID]int{}, 1
	for index := range objectCount {
		table.InsertObject(protocol.Record{Label: protocol.Label{Object: getID(index)}})
	}
	var cursor ScanCursor
	for ; !table.ScanCopies(&cursor, func(held HeldCopy) { visitCounts[held.Ref.Object]++ }); partCount++ {
		for index := partCount; index < objectCount; index += batchLength {
			table.RemoveObject(table.FindObject(getID(index)))
		}
	}
	for current := range table.IterateObjects(protocol.ObjectID{}) {
		if count := visitCounts[current.Label.Object]; count != 1 || partCount != 3 {
			t.Fatalf("%d parts visited object %s %d times, expected 3 parts and 1 visit", partCount, current.Label.Object, count)
		}
	}
}
