package multiraft

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestInstallingASnapshotCopiesItOnlyIntoTheLogRecord(t *testing.T) {
	source := newMessageFixture(t)
	sent := source.GetReplica(0)
	source.storeObjects(sent, 10000)
	encoded := sent.machine.EncodeSnapshot()
	message, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(leaderID)), To: new(uint64(localID)), Term: new(uint64(leaderTerm)),
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(sent.getAppliedIndex()), Term: new(uint64(leaderTerm))}},
	})
	testassert.RequireNoError(t, err)

	f := newMessageFixture(t)
	var before, after runtime.MemStats
	offset := 0
	for data := range slices.Chunk(encoded, snapshotChunkSize) {
		chunk := &protocol.SnapshotChunk{Replica: localID, Offset: offset, Data: data, Message: message, IsLast: offset+len(data) == len(encoded)}
		if offset += len(data); chunk.IsLast {
			runtime.ReadMemStats(&before)
		}
		testassert.RequireNoError(t, f.GetReplica(0).receiveSnapshotChunk(leaderID, chunk))
	}
	f.reactor.Flush()
	runtime.ReadMemStats(&after)
	// One copy joins the chunks, and one is the record.
	if copyCount := float64(after.TotalAlloc-before.TotalAlloc) / float64(len(encoded)); copyCount > 2.9 {
		t.Errorf("the installation allocated %.1f times the %d bytes of the snapshot, expected about 2", copyCount, len(encoded))
	}

	states, _, err := restoreStates(f.records, ledger.Decoder{})
	testassert.RequireNoError(t, err)
	if restored := states[0].machine.EncodeSnapshot(); !bytes.Equal(restored, encoded) {
		t.Errorf("the log restores a ledger of %d bytes, expected the %d bytes that were sent", len(restored), len(encoded))
	}
}
