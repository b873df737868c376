package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const maxSnapshotSize = 1<<31 - 1

// incomingSnapshot is a partly received Raft snapshot message.
type incomingSnapshot struct {
	sender     protocol.PeerID
	encodingID uint64
	chunks     [][]byte
	size       int
}

func (h *Host) handleSnapshotChunk(request reactor.Request, chunk *protocol.SnapshotChunk) {
	replica := h.replicas[chunk.Group]
	if replica != nil && !replica.acceptsPeer(request.Caller.ID) {
		request.Reply(newNonWitnessError(request.Caller.ID, chunk.Group))
	} else if replica == nil || replica.id != chunk.Replica || !replica.IsActive() {
		request.Reply(protocol.NewError(protocol.CodeNotWitness, "replica %d of group %d is not active", chunk.Replica, chunk.Group))
	} else if err := replica.receiveSnapshotChunk(request.Caller.ID, chunk); err != nil {
		request.Reply(protocol.ConvertError(err))
	} else {
		request.Reply(&protocol.Done{})
	}
}

func (r *Replica) receiveSnapshotChunk(sender protocol.PeerID, chunk *protocol.SnapshotChunk) error {
	if chunk.Offset == 0 {
		r.snapshot = incomingSnapshot{sender: sender, encodingID: chunk.Index}
	}
	if r.snapshot.sender != sender || r.snapshot.encodingID != chunk.Index || r.snapshot.size != chunk.Offset ||
		chunk.Offset > maxSnapshotSize-len(chunk.Data) {
		return protocol.NewError(protocol.CodeInvalid, "snapshot chunk at offset %d does not continue a transfer", chunk.Offset)
	}
	r.snapshot.chunks, r.snapshot.size = append(r.snapshot.chunks, chunk.Data), r.snapshot.size+len(chunk.Data)
	if !chunk.IsLast {
		return nil
	}
	encoded := slices.Concat(r.snapshot.chunks...)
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
	r.receivedLedger = received
	r.stepMessage(sender, message)
	r.processReadies() // If Raft accepts the snapshot, this installs receivedLedger.
	r.receivedLedger = nil
	return nil
}
