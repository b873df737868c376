package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/reactor"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

const (
	maxSnapshotSize      = 1<<31 - 1
	maxWaitingChunkCount = 4 * maxSnapshotWindow
)

// incomingSnapshot is a partly received snapshot.
type incomingSnapshot struct {
	sender     protocol.PeerID
	encodingID uint64
	message    []byte
	decoder    statemachine.SnapshotDecoder
	decoded    [][]byte
	size       int                             // Of decoded.
	waiting    map[int]*protocol.SnapshotChunk // By offset: the chunks that have overtaken another.
}

// receivedSnapshot bypasses Raft, which would clone the data of a snapshot at each look at its metadata.
type receivedSnapshot struct {
	machine statemachine.StateMachine
	encoded []byte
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
	incoming := &r.snapshot
	if chunk.Offset == 0 {
		*incoming = incomingSnapshot{
			sender: sender, encodingID: chunk.Index, message: chunk.Message,
			decoder: r.host.decoder.NewSnapshotDecoder(), waiting: map[int]*protocol.SnapshotChunk{},
		}
	}
	isContinued := incoming.decoder != nil && incoming.sender == sender && incoming.encodingID == chunk.Index
	if !isContinued || chunk.Offset > maxSnapshotSize-len(chunk.Data) || len(chunk.Data) > snapshotChunkSize || len(incoming.waiting) > maxWaitingChunkCount {
		return protocol.NewError(protocol.CodeInvalid, "snapshot chunk of %d bytes at offset %d does not continue a transfer", len(chunk.Data), chunk.Offset)
	}
	if chunk.Offset >= incoming.size {
		incoming.waiting[chunk.Offset] = chunk
	}
	isComplete, err := incoming.decodeWaitingChunks()
	if !isComplete && err == nil {
		return nil
	}
	ended := *incoming
	*incoming = incomingSnapshot{}
	if err != nil {
		return err
	}
	return r.stepSnapshot(&ended)
}

func (s *incomingSnapshot) decodeWaitingChunks() (isComplete bool, err error) {
	for next := s.waiting[s.size]; next != nil; next = s.waiting[s.size] {
		delete(s.waiting, s.size)
		s.decoded, s.size = append(s.decoded, next.Data), s.size+len(next.Data)
		if err := s.decoder.DecodePart(next.Data); err != nil || next.IsLast {
			return next.IsLast, err
		}
	}
	return false, nil
}

func (r *Replica) stepSnapshot(complete *incomingSnapshot) error {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(complete.message, message); err != nil {
		return err
	}
	// Raft cannot take back a snapshot that it has accepted, so check it first.
	received, err := complete.decoder.FinishMachine()
	if err != nil {
		return err
	}
	if index := received.GetApplied().GetIndex(); message.GetType() != raftpb.MsgSnap || received.GetGroupConfig().Group != r.group ||
		!isValidMembership(received.GetGroupConfig().Members) || index == 0 || index != message.GetSnapshot().GetMetadata().GetIndex() {
		return protocol.NewError(protocol.CodeInvalid, "snapshot of group %d at index %d does not match its message", received.GetGroupConfig().Group, index)
	}
	message.Snapshot.Metadata.ConfState = newConfState(received.GetGroupConfig())
	r.received, complete.decoded = receivedSnapshot{received, slices.Concat(complete.decoded...)}, nil
	r.stepMessage(complete.sender, message)
	r.processReadies() // If Raft accepts the snapshot, this installs it.
	r.received = receivedSnapshot{}
	return nil
}
