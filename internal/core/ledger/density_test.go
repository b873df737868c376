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
		before := getLiveHeapSize()
		l := newRotatedArchive(fullScaleRecordCount, limits.batchLength).Ledger
		heapSize := (getLiveHeapSize() - before) / fullScaleRecordCount
		snapshotSize := len(l.EncodeSnapshot()) / fullScaleRecordCount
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
