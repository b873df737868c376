package witness

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/ledger"
	"custody/internal/protocol"
	"custody/internal/reactor"
)

const (
	// snapshotChunkSize bounds how long a snapshot delays the Raft messages behind it: 0.2 s at 20 Mbit/s.
	snapshotChunkSize    = 512 << 10
	snapshotChunkTimeout = 15 * time.Second
	maxSnapshotSize      = 1<<31 - 1
)

// incomingSnapshot is a partly received Raft snapshot message.
type incomingSnapshot struct {
	sender protocol.PeerID
	index  uint64
	data   []byte
}

// sendSnapshot sends the encoded message one chunk at a time, and reports the result to Raft.
func (r *replica) sendSnapshot(peer protocol.PeerID, message *raftpb.Message, encoded []byte) {
	leadership, target, index := r.leadership, message.GetTo(), message.GetSnapshot().GetMetadata().GetIndex()
	var sendChunk func(offset int)
	sendChunk = func(offset int) {
		end := min(offset+snapshotChunkSize, len(encoded))
		chunk := &protocol.SnapshotChunk{
			Group: r.group, Replica: protocol.ReplicaID(target), Index: index,
			Offset: offset, IsLast: end == len(encoded), Data: encoded[offset:end],
		}
		reactor.Call(r.service.reactor, peer, chunk, snapshotChunkTimeout, func(_ *protocol.Done, err error) {
			switch {
			case leadership == nil || r.leadership != leadership:
				return
			case err != nil:
				r.node.ReportSnapshot(target, raft.SnapshotFailure)
			case chunk.IsLast:
				r.node.ReportSnapshot(target, raft.SnapshotFinish)
			default:
				sendChunk(end)
			}
			r.service.markDirty(r)
		})
	}
	sendChunk(0)
}

func (s *Service) handleSnapshotChunk(request reactor.Request, chunk *protocol.SnapshotChunk) {
	seat := s.replicas[chunk.Group]
	if seat != nil && !seat.acceptsPeer(request.Caller.ID) {
		request.Reply(newNonWitnessError(request.Caller.ID, chunk.Group))
	} else if seat == nil || seat.id != chunk.Replica || !seat.isActive() {
		request.Reply(protocol.NewError(protocol.CodeNotWitness, "replica %d of group %d is not active", chunk.Replica, chunk.Group))
	} else if err := seat.receiveSnapshotChunk(request.Caller.ID, chunk); err != nil {
		request.Reply(protocol.ConvertError(err))
	} else {
		request.Reply(&protocol.Done{})
	}
}

func (r *replica) receiveSnapshotChunk(sender protocol.PeerID, chunk *protocol.SnapshotChunk) error {
	if chunk.Offset == 0 {
		r.snapshot = incomingSnapshot{sender: sender, index: chunk.Index}
	}
	if r.snapshot.sender != sender || r.snapshot.index != chunk.Index || len(r.snapshot.data) != chunk.Offset ||
		chunk.Offset > maxSnapshotSize-len(chunk.Data) {
		return protocol.NewError(protocol.CodeInvalid, "snapshot chunk at offset %d does not continue a transfer", chunk.Offset)
	}
	r.snapshot.data = append(r.snapshot.data, chunk.Data...)
	if !chunk.IsLast {
		return nil
	}
	encoded := r.snapshot.data
	r.snapshot = incomingSnapshot{}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return err
	}
	// Raft cannot take back a snapshot that it has accepted, so check it first.
	received, err := ledger.DecodeSnapshot(message.GetSnapshot().GetData())
	if err != nil {
		return err
	}
	if index := received.GetApplied().GetIndex(); message.GetType() != raftpb.MsgSnap || received.GetRoute().Group != r.group ||
		index != message.GetSnapshot().GetMetadata().GetIndex() {
		return protocol.NewError(protocol.CodeInvalid, "snapshot of group %d at index %d does not match its message", received.GetRoute().Group, index)
	}
	r.stepMessage(sender, message)
	return nil
}
