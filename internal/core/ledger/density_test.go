package ledger

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"custody/internal/protocol"
)

const (
	// A group's share of 40 million objects in 1,024 groups, and the batch limit with 12,000 peers.
	fullScaleRecordCount = 39_000
	fullScaleBatchLength = 277
)

// rotatedArchive is a ledger that was filled through encoded log entries, with names and attributes of the benchmark's sizes.
type rotatedArchive struct {
	*Ledger
	random  *rand.ChaCha8
	batches [][]protocol.ObjectID
}

func newRotatedArchive(recordCount, batchLength int) *rotatedArchive {
	a := &rotatedArchive{Ledger: New(protocol.GroupConfig{Position: 1}), random: rand.NewChaCha8([32]byte{})}
	directory := sealName(string(a.drawBytes(23)))
	for items := range slices.Chunk(make([]protocol.StoreItem, recordCount), batchLength) {
		var batch []protocol.ObjectID
		for index := range items {
			items[index] = protocol.StoreItem{
				Object: protocol.ObjectID(a.drawBytes(16)), Size: 4200, Digest: protocol.Digest(a.drawBytes(32)),
				Name: slices.Clip(directory).AppendSegment(a.drawBytes(24)), Attributes: a.drawBytes(49),
			}
			items[index].Object[0] = 0
			batch = append(batch, items[index].Object)
		}
		token := protocol.WriteToken{Request: protocol.RequestID(a.drawBytes(16)), Since: a.GetApplied()}
		a.runTransfer(writer, &protocol.PrepareStore{Token: token, Receiver: protocol.PeerID(a.random.Uint64()), Items: items})
		a.batches = append(a.batches, batch)
	}
	for range protocol.HistoryLength {
		a.rotateBatches()
	}
	return a
}

func (a *rotatedArchive) drawBytes(size int) []byte {
	drawn := make([]byte, size)
	_, _ = a.random.Read(drawn) // It never fails.
	return drawn
}

func (a *rotatedArchive) applyEncoded(caller protocol.PeerID, command protocol.Command) protocol.Message {
	index := a.GetApplied().GetIndex() + 1
	var entry protocol.LogEntry
	if err := protocol.Decode(protocol.Encode(&protocol.LogEntry{
		Caller: protocol.Caller{ID: caller}, Time: protocol.Timestamp(1<<40 + index), Command: protocol.Operation{Message: command},
	}), &entry); err != nil {
		panic(err)
	}
	return a.Apply(index, &entry)
}

func (a *rotatedArchive) runTransfer(sender protocol.PeerID, prepare protocol.Command) {
	prepared := a.applyEncoded(sender, prepare).(*protocol.Prepared)
	_ = a.applyEncoded(prepared.Receiver, &protocol.Commit{Transfer: prepared.Transfer, IsVerified: true}).(*protocol.Outcome)
}

func (a *rotatedArchive) rotateBatches() {
	for _, batch := range a.batches {
		first, _ := a.GetRecord(batch[0])
		copies := make([]protocol.CopyRef, len(batch))
		for index, id := range batch {
			copies[index] = protocol.CopyRef{Object: id, Transfer: first.Label.Transfer}
		}
		a.runTransfer(first.GetHolder(), &protocol.PrepareHandoff{Receiver: protocol.PeerID(a.random.Uint64()), Copies: copies})
	}
}

func getLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap of the whole process.
func TestBytesPerRecord(t *testing.T) {
	for _, limits := range []struct{ batchLength, heapSize, snapshotSize int }{{fullScaleBatchLength, 240, 140}, {1, 360, 220}} {
		// The random hash seeds of its maps vary the size of one ledger by 1%.
		ledgers, before := make([]*Ledger, 4), getLiveHeapSize()
		for index := range ledgers {
			ledgers[index] = newRotatedArchive(fullScaleRecordCount, limits.batchLength).Ledger
		}
		heapSize := (getLiveHeapSize() - before) / (len(ledgers) * fullScaleRecordCount)
		snapshotSize := len(ledgers[0].EncodeSnapshot()) / fullScaleRecordCount
		t.Logf("in batches of %d, a record has %d bytes on the heap and %d in a snapshot", limits.batchLength, heapSize, snapshotSize)
		if heapSize > limits.heapSize || snapshotSize > limits.snapshotSize {
			t.Errorf("expected at most %+v", limits)
		}
	}
}

func BenchmarkFullScale(b *testing.B) {
	a := newRotatedArchive(fullScaleRecordCount, fullScaleBatchLength)
	encoded := a.EncodeSnapshot()
	for name, run := range map[string]func(){
		"Rotate":         a.rotateBatches,
		"EncodeSnapshot": func() { a.EncodeSnapshot() },
		"DecodeSnapshot": func() { _, _ = DecodeSnapshot(encoded) },
		"GetStatus":      func() { a.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, 0, time.Minute) },
		"GetRecord": func() {
			for _, batch := range a.batches {
				for _, id := range batch {
					_, _ = a.GetRecord(id)
				}
			}
		},
	} {
		b.Run(name+"/"+strconv.Itoa(fullScaleRecordCount), func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}

// protectDocuments puts the documents into full stripes, as far as their slots permit.
func (a *rotatedArchive) protectDocuments() {
	var queues [protocol.SlotCount][]protocol.CopyRef
	for record := range a.IterateRecords() {
		queues[record.Label.Object.GetSlot()] = append(queues[record.Label.Object.GetSlot()], record.Label.GetRef())
	}
	var plans []protocol.StripePlan
	for half := range slices.Chunk(queues[:], protocol.MaxColumnCount) {
		for index := range len(slices.MinFunc(half, func(left, right []protocol.CopyRef) int { return len(left) - len(right) })) {
			plan := protocol.StripePlan{ID: 1 + protocol.StripeID(a.random.Uint64())%protocol.MaxStripeID, ParitySlots: 1<<protocol.SlotCount - 1}
			for _, queue := range half {
				ref := queue[index]
				plan.Columns = append(plan.Columns, protocol.ColumnPlan{Slot: ref.Object.GetSlot(), Object: ref.Object, Version: ref.Version, Key: protocol.MemberKey(a.drawBytes(32))})
				plan.ParitySlots &^= 1 << ref.Object.GetSlot()
			}
			plans = append(plans, plan)
		}
	}
	for chunk := range slices.Chunk(plans, protocol.MaxBatchCount/protocol.SpareShardCount) {
		a.deriveAndDisperse(chunk)
	}
}

func (a *rotatedArchive) deriveAndDisperse(plans []protocol.StripePlan) {
	transfer := a.applyEncoded(witnessPeer, &protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1, Stripes: plans}).(*protocol.Prepared).Transfer
	commit, batches := &protocol.Commit{Transfer: transfer}, map[protocol.Slot][]protocol.CopyRef{}
	for _, id := range a.transfers.FindTransfer(transfer).Objects {
		commit.Objects = append(commit.Objects, protocol.VerifiedObject{Object: id, Digest: protocol.Digest(a.drawBytes(32))})
		batches[id.GetSlot()] = append(batches[id.GetSlot()], protocol.CopyRef{Object: id, Transfer: transfer})
	}
	a.applyEncoded(encoder, commit)
	for _, copies := range batches {
		a.runTransfer(encoder, &protocol.PrepareHandoff{Receiver: protocol.PeerID(a.random.Uint64()), Copies: copies})
	}
}

// The test is not parallel, because it measures the heap of the whole process. A witness has about an eighth more resident.
func TestBytesPerProtectedDocument(t *testing.T) {
	const documentCount, heapLimit, snapshotLimit = 100_000, 410, 260
	before := getLiveHeapSize()
	a := newRotatedArchive(documentCount, fullScaleBatchLength)
	a.protectDocuments()
	a.batches = nil
	heapSize, snapshotSize := (getLiveHeapSize()-before)/documentCount, len(a.EncodeSnapshot())/documentCount
	t.Logf("a document has %d bytes on the heap and %d in a snapshot, with %d unstriped", heapSize, snapshotSize, a.stripes.GetUnstripedCount())
	if heapSize > heapLimit || snapshotSize > snapshotLimit || a.stripes.GetUnstripedCount() > documentCount/30 {
		t.Errorf("expected at most %d and %d bytes, and nearly every document in a stripe", heapLimit, snapshotLimit)
	}
}

func BenchmarkProtectedGroup(b *testing.B) {
	a := newRotatedArchive(100_000, fullScaleBatchLength)
	a.protectDocuments()
	encoded := a.EncodeSnapshot()
	for name, run := range map[string]func(){
		"Rotate":         a.rotateBatches,
		"BeginSnapshot":  func() { a.BeginSnapshot().Cancel() },
		"DecodeSnapshot": func() { _, _ = DecodeSnapshot(encoded) },
		"CompleteStatus": func() {
			a.stripes.CompleteStatus(a.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, 0, time.Minute), true, nil)
		},
		"MarkAndUnmark": func() {
			_, holder := a.records.FindRecordedCopy(a.batches[0][0])
			a.stripes.MarkHolders(&protocol.MarkHolders{Missing: []protocol.PeerID{holder}})
			a.stripes.UnmarkHolders(holder)
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
