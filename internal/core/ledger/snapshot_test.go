package ledger

import (
	"bytes"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"custody/internal/protocol"
)

// beginPartialSnapshots leaves an encoder before each of the first records. verify finishes them, and requires the state at this call.
func (f *fixture) beginPartialSnapshots() (verify func()) {
	expected, encodings := f.EncodeSnapshot(), map[*SnapshotEncoder][]byte{}
	for partCount := range min(max(f.GetObjectCount(), 1), 4) {
		encoder := f.BeginSnapshot().(*SnapshotEncoder)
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
	expected, encoder := f.EncodeSnapshot(), f.BeginSnapshot().(*SnapshotEncoder)
	f.commitObjects(peerB, handoff.Transfer, names...)
	encoded, _ := encoder.AppendPart(nil, 1)
	for _, name := range names {
		f.deleteObject(name)
		f.storeObjects(peerA, name, name+"/new")
	}
	encoded, _ = encoder.AppendPart(encoded, math.MaxInt)
	f.expectSnapshot(encoded, expected)
}

func TestSnapshotDecodesFromPartsOfAnySize(t *testing.T) {
	f := newFixture(t)
	encoded := newRotatedArchive(100, 8).EncodeSnapshot()
	for _, partSize := range []int{1, 2, 127, 1000} {
		decoder := NewSnapshotDecoder()
		for part := range slices.Chunk(encoded, partSize) {
			if err := decoder.DecodePart(part); err != nil {
				t.Fatal(err)
			}
		}
		restored, err := decoder.FinishLedger()
		if err != nil {
			t.Fatal(err)
		}
		f.expectSnapshot(restored.EncodeSnapshot(), encoded)
	}
}

func TestTruncatedOrNewerSnapshotIsRefused(t *testing.T) {
	encoded := newRotatedArchive(10, 4).EncodeSnapshot()
	for size := range encoded {
		if _, err := DecodeSnapshot(encoded[:size]); err == nil {
			t.Fatalf("%d of %d bytes decoded without an error", size, len(encoded))
		}
	}
	encoded[0] = baseSnapshotVersion + byte(protocol.NewestFormat) + 1
	if _, err := DecodeSnapshot(encoded); err == nil || !strings.Contains(err.Error(), "upgrade custody") {
		t.Fatalf("the error is %v, expected one that asks for an upgrade", err)
	}
}

// Each fixture is the snapshot of newRotatedArchive(20, 8) by the first release with its version.
func TestSnapshotOfEachVersionOpens(t *testing.T) {
	archive := newRotatedArchive(20, 8)
	archive.ResetLogHistory() // Those releases have none.
	f, expected := newFixture(t), archive.EncodeSnapshot()
	for _, path := range []string{"testdata/v1/snapshot", "testdata/v2/snapshot"} {
		encoded, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		f.expectSnapshot(encoded, expected)
	}
}
