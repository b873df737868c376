package ledger

import (
	"bytes"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"custody/internal/core/statemachine"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// beginPartialSnapshots leaves an encoder before each of the first records. verify finishes them, and requires the state at this call.
func (f *fixture) beginPartialSnapshots() (verify func()) {
	const versionSize = 1
	expected, encodings := f.EncodeSnapshot(), map[statemachine.SnapshotEncoder][]byte{}
	for partCount := range min(max(f.GetRecords().GetObjectCount(), 1), 4) {
		encoder := f.BeginSnapshot()
		var encoded []byte
		for range partCount {
			encoded, _ = encoder.AppendPart(encoded, max(len(encoded), versionSize)+1)
		}
		encodings[encoder] = encoded
	}
	return func() {
		f.t.Helper()
		for encoder, encoded := range encodings {
			encoded, _ = encoder.AppendPart(encoded, math.MaxInt)
			f.expectSnapshot(encoded, expected)
		}
	}
}

// decodeSections returns the replicated state of a ledger, without its records.
func decodeSections(t *testing.T, l *Ledger) *protocol.LedgerSnapshot {
	sections := &protocol.LedgerSnapshot{}
	testassert.RequireNoError(t, protocol.Decode(l.encodeSections(), sections))
	return sections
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

func TestSnapshotDecodesFromPartsOfAnySize(t *testing.T) {
	f := newFixture(t)
	encoded := newRotatedArchive(100, 8).EncodeSnapshot()
	for _, partSize := range []int{1, 2, 127, 1000} {
		decoder := Decoder{}.NewSnapshotDecoder()
		for part := range slices.Chunk(encoded, partSize) {
			if err := decoder.DecodePart(part); err != nil {
				t.Fatal(err)
			}
		}
		restored, err := decoder.FinishMachine()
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
	archive.GetTimeline().Reset(archive.GetApplied()) // Those releases have none.
	f, expected := newFixture(t), archive.EncodeSnapshot()
	for _, path := range []string{"testdata/v1/snapshot", "testdata/v2/snapshot"} {
		encoded, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		f.expectSnapshot(encoded, expected)
	}
}
