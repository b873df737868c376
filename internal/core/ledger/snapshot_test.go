package ledger

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"testing"

	"custody/internal/protocol"
)

// beginPartialSnapshots leaves an encoder before each of the first records. verify finishes them, and requires the state at this call.
func (f *fixture) beginPartialSnapshots() (verify func()) {
	expected, encodings := f.EncodeSnapshot(), map[*SnapshotEncoder][]byte{}
	for partCount := range min(max(f.GetObjectCount(), 1), 4) {
		encoder := f.BeginSnapshot()
		encoded := bytes.Clone(encoder.pending)
		encoder.pending = nil
		for range partCount {
			encoded, _ = encoder.AppendPart(encoded, len(encoded)+1)
		}
		encodings[encoder] = encoded
	}
	return func() {
		f.t.Helper()
		for encoder, encoded := range encodings {
			encoded, _ = encoder.AppendPart(encoded, math.MaxInt)
			f.expectSnapshot(encoded, expected)
			if slices.Contains(f.encoders, encoder) {
				f.t.Fatal("a finished encoder is attached to the ledger")
			}
		}
	}
}

func (f *fixture) expectSnapshot(encoded, expected []byte) {
	f.t.Helper()
	if restored, err := DecodeSnapshot(encoded); err != nil || !bytes.Equal(restored.EncodeSnapshot(), expected) {
		f.t.Fatalf("a snapshot differs from the state at its start: decoding error %v", err)
	}
}

func TestSnapshotInPartsIgnoresSeveralChangesToOneObject(t *testing.T) {
	f := newFixture(t)
	names := []string{"a", "b", "c", "d"}
	handoff := f.prepareHandoff(peerB, 1, f.storeObjects(peerA, names...), names...)
	expected, encoder := f.EncodeSnapshot(), f.BeginSnapshot()
	f.commitObjects(peerB, handoff.Transfer, names...)
	encoded, _ := encoder.AppendPart(nil, 1)
	for _, name := range names {
		f.deleteObject(name)
		f.storeObjects(peerA, name, name+"/new")
	}
	encoded, _ = encoder.AppendPart(encoded, math.MaxInt)
	f.expectSnapshot(encoded, expected)
}

// newFullScaleLedger returns a ledger with a group's share of 40 million objects in 1,024 groups.
func newFullScaleLedger() *Ledger {
	l := New(protocol.Route{Position: 1})
	for index := range 40_000_000 / 1024 {
		name := strconv.Itoa(index)
		label := protocol.Label{Object: getObjectID(name), Transfer: 1 << 20, Version: 1 << 20, Size: 4096}
		inserted := l.insertObject(protocol.Record{Label: label, Name: make([]byte, 60), Attributes: make([]byte, 50)})
		for holder := range protocol.PeerID(protocol.HistoryLength) {
			l.beginEpoch(inserted, label, 1<<60+holder, 1<<40)
		}
	}
	return l
}

func BenchmarkEncodeSnapshot(b *testing.B) {
	l := newFullScaleLedger()
	for b.Loop() {
		b.SetBytes(int64(len(l.EncodeSnapshot())))
	}
}

func BenchmarkDecodeSnapshot(b *testing.B) {
	encoded := newFullScaleLedger().EncodeSnapshot()
	for b.Loop() {
		if _, err := DecodeSnapshot(encoded); err != nil {
			b.Fatal(err)
		}
	}
}
