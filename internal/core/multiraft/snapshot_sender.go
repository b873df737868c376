package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/reactor"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// Chunks share a connection and an uplink with heartbeats, so the window follows the queueing delay.
// journal/witness-replacement.md has the measurements.
const (
	// A chunk occupies 2 Mbit/s for 35 ms.
	snapshotChunkSize    = 8 << 10
	snapshotChunkTimeout = 15 * time.Second
	// A chunk is late if its round trip exceeds the shortest by snapshotQueueDelay, and the window needs as long
	// at the current rate of replies. A link spaces the replies evenly, whereas a process that waited for the CPU sends them in a burst.
	snapshotQueueDelay = 60 * time.Millisecond
	// The window counts chunks. It gains one for each that is not late, and loses snapshotWindowDecrease for each that is.
	snapshotWindowDecrease = 0.25
	minSnapshotWindow      = 2
	maxSnapshotWindow      = 128
)

// snapshotSender encodes the chunks of one snapshot as its window admits them, and reports the result to Raft.
type snapshotSender struct {
	leadership *Leader
	target     protocol.Member
	message    []byte // For the first chunk.
	encoder    statemachine.SnapshotEncoder
	encodingID uint64
	unsent     []byte
	isEncoded  bool
	sentSize   int
	hasEnded   bool

	window        float64
	inFlightCount int
	minRoundTrip  time.Duration
	repliedAt     reactor.Instant
}

// sendSnapshot sends the applied state, which Raft allows to be newer than the snapshot that it asked for.
func (l *Leader) sendSnapshot(peer protocol.PeerID, message *raftpb.Message) {
	snapshot, err := raftStorage{l.replica.replicaState}.Snapshot()
	assertNoError(err)
	message.Snapshot = snapshot
	encoded, err := proto.Marshal(message)
	assertNoError(err)
	sender := &snapshotSender{
		leadership: l, target: protocol.Member{Peer: peer, Replica: protocol.ReplicaID(message.GetTo())}, message: encoded,
		encoder: l.replica.machine.BeginSnapshot(), encodingID: l.reactor.Random.Uint64(),
		// The first chunk starts the transfer at the receiver, so no other may overtake it.
		window: 1, minRoundTrip: snapshotChunkTimeout,
	}
	sender.fillWindow()
}

func (s *snapshotSender) isSent() bool { return s.isEncoded && len(s.unsent) == 0 }

func (s *snapshotSender) fillWindow() {
	for !s.isSent() && s.inFlightCount < int(s.window) {
		s.sendChunk()
	}
}

func (s *snapshotSender) sendChunk() {
	if !s.isEncoded && len(s.unsent) < snapshotChunkSize {
		s.unsent, s.isEncoded = s.encoder.AppendPart(append(make([]byte, 0, snapshotChunkSize*9/8), s.unsent...), snapshotChunkSize)
	}
	l, size := s.leadership, min(len(s.unsent), snapshotChunkSize)
	chunk := &protocol.SnapshotChunk{
		Group: l.replica.group, Replica: s.target.Replica, Index: s.encodingID, Offset: s.sentSize, Data: s.unsent[:size], Message: s.message,
	}
	s.message, s.unsent, s.sentSize = nil, s.unsent[size:], s.sentSize+size
	chunk.IsLast = s.isSent()
	s.inFlightCount++
	sentAt, endOffset := l.reactor.GetNow(), s.sentSize
	reactor.Call(l.reactor, s.target.Peer, chunk, l.reactor.ScalePeerTimeout(s.target.Peer, snapshotChunkTimeout), func(_ *protocol.Done, err error) {
		s.handleReply(endOffset, l.reactor.GetNow()-sentAt, err)
	})
}

func (s *snapshotSender) handleReply(endOffset int, roundTrip time.Duration, err error) {
	s.inFlightCount--
	switch _, isMember := s.leadership.GetGroupConfig().FindReplica(s.target.Replica); {
	case s.hasEnded:
	case err != nil || !s.leadership.IsCurrent() || !isMember:
		s.endTransfer(raft.SnapshotFailure)
	case s.isSent() && s.inFlightCount == 0:
		s.endTransfer(raft.SnapshotFinish)
	default:
		follower := s.leadership.getFollower(s.target.Replica)
		follower.lastMessageTime, follower.maxSnapshotOffset = s.leadership.reactor.GetNow(), max(follower.maxSnapshotOffset, endOffset)
		s.adjustWindow(roundTrip)
		s.fillWindow()
	}
}

func (s *snapshotSender) adjustWindow(roundTrip time.Duration) {
	now := s.leadership.reactor.GetNow()
	windowDuration := time.Duration(s.window * float64(now-s.repliedAt))
	s.minRoundTrip, s.repliedAt = min(s.minRoundTrip, roundTrip), now
	if min(roundTrip-s.minRoundTrip, windowDuration) > snapshotQueueDelay {
		s.window = max(s.window-snapshotWindowDecrease, minSnapshotWindow)
	} else {
		s.window = min(s.window+1, maxSnapshotWindow)
	}
}

func (s *snapshotSender) endTransfer(status raft.SnapshotStatus) {
	s.hasEnded = true
	s.encoder.Cancel()
	if l := s.leadership; l.IsCurrent() {
		l.replica.node.ReportSnapshot(uint64(s.target.Replica), status)
		l.replica.host.markDirty(l.replica)
	}
}
