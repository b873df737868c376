package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// snapshotChunkSize bounds how long a snapshot delays the Raft messages behind it: 0.2 s at 20 Mbit/s.
	snapshotChunkSize    = 512 << 10
	snapshotChunkTimeout = 15 * time.Second
	// snapshotPartSize is what one event encodes. It leaves room in a chunk for the record that exceeds it.
	snapshotPartSize = snapshotChunkSize - 16<<10
	// snapshotPartInterval ends the event after each part, so that heartbeats and requests never wait for a whole ledger.
	snapshotPartInterval = time.Millisecond
)

// snapshotSender encodes one Raft snapshot message, sends it one chunk at a time, and reports the result to Raft.
type snapshotSender struct {
	leadership *Leader
	peer       protocol.PeerID
	message    *raftpb.Message // Without the snapshot's data.
	encoder    *ledger.SnapshotEncoder
	encodingID uint64
	chunks     [][]byte // Not yet sent.
	sentSize   int
}

// sendSnapshot sends the applied state, which Raft allows to be newer than the snapshot that it asked for.
func (l *Leader) sendSnapshot(peer protocol.PeerID, message *raftpb.Message) {
	snapshot, err := raftStorage{l.replica.replicaState}.Snapshot()
	assertNoError(err)
	message.Snapshot = snapshot
	sender := &snapshotSender{leadership: l, peer: peer, message: message, encoder: l.replica.ledger.BeginSnapshot(), encodingID: l.reactor.Random.Uint64()}
	sender.encodeNextPart()
}

func (s *snapshotSender) encodeNextPart() {
	if !s.leadership.IsCurrent() {
		s.encoder.Cancel()
		return
	}
	part, isLast := s.encoder.AppendPart(make([]byte, 0, snapshotChunkSize), snapshotPartSize)
	s.chunks = slices.AppendSeq(s.chunks, slices.Chunk(part, snapshotChunkSize))
	if !isLast {
		s.leadership.reactor.RunAfter(snapshotPartInterval, s.encodeNextPart)
		return
	}
	s.chunks[0] = append(encodeSnapshotPrefix(s.message, sumLengths(s.chunks)), s.chunks[0]...)
	s.sendNextChunk()
}

// encodeSnapshotPrefix returns the bytes that dataSize bytes of snapshot data complete to an encoded message.
// It repeats the snapshot field with only the data, because Protocol Buffers merges the occurrences of a message field.
func encodeSnapshotPrefix(message *raftpb.Message, dataSize int) []byte {
	const snapshotField, dataField = 9, 1 // Of raftpb.Message and raftpb.Snapshot.
	prefix, err := proto.Marshal(message)
	assertNoError(err)
	appendFieldHeader := func(field protowire.Number, size int) {
		prefix = protowire.AppendVarint(protowire.AppendTag(prefix, field, protowire.BytesType), uint64(size))
	}
	appendFieldHeader(snapshotField, protowire.SizeTag(dataField)+protowire.SizeBytes(dataSize))
	appendFieldHeader(dataField, dataSize)
	return prefix
}

func (s *snapshotSender) sendNextChunk() {
	l, target := s.leadership, s.message.GetTo()
	chunk := &protocol.SnapshotChunk{
		Group: l.replica.group, Replica: protocol.ReplicaID(target), Index: s.encodingID,
		Offset: s.sentSize, IsLast: len(s.chunks) == 1, Data: s.chunks[0],
	}
	s.chunks, s.sentSize = slices.Delete(s.chunks, 0, 1), s.sentSize+len(chunk.Data)
	reactor.Call(l.reactor, s.peer, chunk, snapshotChunkTimeout, func(_ *protocol.Done, err error) {
		switch {
		case !l.IsCurrent():
			return
		case err != nil:
			l.replica.node.ReportSnapshot(target, raft.SnapshotFailure)
		case chunk.IsLast:
			l.replica.node.ReportSnapshot(target, raft.SnapshotFinish)
		default:
			s.sendNextChunk()
		}
		l.replica.host.markDirty(l.replica)
	})
}
