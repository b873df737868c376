package multiraft

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

const (
	localID     = 1
	leaderID    = 2
	nonMemberID = 9
	leaderTerm  = 2
)

var initialRoute = protocol.GroupConfig{Position: BootstrapIndex, Members: []protocol.Member{{Peer: 1, Replica: 1}, {Peer: 2, Replica: 2}, {Peer: 3, Replica: 3}}}

// messageFixture is one host, whose replica 1 follows replica 2. The other peers answer only polls. Peer and replica IDs are equal.
type messageFixture struct {
	checkpointFixture
	t *testing.T
	// polledWatermarks are in every answer of a peer outside the group.
	polledWatermarks []protocol.Watermark
	hasRebooted      bool
	// nonMemberAnswer, if not nil, replaces the answer of nonMemberID.
	nonMemberAnswer *protocol.ReplicaState
}

type idleObserver struct{}

func (idleObserver) HandleTick()                    {}
func (idleObserver) HandleApplied(bool)             {}
func (idleObserver) HandleStepDown(*protocol.Error) {}

func (f *messageFixture) IsConnected(protocol.PeerID) bool { return true }
func (f *messageFixture) RetainConnection(protocol.PeerID) {}

func (f *messageFixture) Send(destination protocol.PeerID, envelope protocol.Envelope) {
	if _, isPoll := envelope.Body.Message.(*protocol.PollReplica); !isPoll {
		return
	}
	answer := &protocol.ReplicaState{Route: initialRoute, Watermarks: f.polledWatermarks}
	if member, isMember := initialRoute.FindPeer(destination); isMember {
		answer = &protocol.ReplicaState{Replica: member.Replica, Route: initialRoute, Term: 1, LastTerm: 1, LastIndex: BootstrapIndex, Leader: leaderID}
	} else if destination == nonMemberID && f.nonMemberAnswer != nil {
		answer = f.nonMemberAnswer
	}
	f.reactor.Defer(func() {
		f.reactor.Deliver(protocol.Caller{ID: destination, Role: protocol.RolePeer},
			protocol.Envelope{Call: envelope.Call, IsReply: true, Body: protocol.Payload{Message: answer}}, nil)
	})
}

func newMessageFixture(t *testing.T) *messageFixture {
	f := &messageFixture{t: t}
	initial := ledger.New(initialRoute)
	initial.RaiseFormat(protocol.NewestFormat)
	f.records = [][]byte{EncodeBootstrapRecord(localID, initial)}
	f.restartHost()
	f.deliverRaftMessage(leaderID, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(leaderTerm))})
	if replica := f.GetReplica(0); !replica.IsActive() || replica.GetLeaderPeer() != leaderID {
		t.Fatalf("the replica is inactive or follows peer %d, expected %d", replica.GetLeaderPeer(), leaderID)
	}
	return f
}

func (f *messageFixture) LoadWatermark(protocol.GroupID) VolatileWatermark {
	if f.hasRebooted {
		return VolatileWatermark{}
	}
	return VolatileWatermark{Replica: localID}
}

func (*messageFixture) SaveWatermark(protocol.GroupID, VolatileWatermark) {}

func (f *messageFixture) restartHost() {
	r := reactor.New(reactor.Config{Self: localID, Clock: f, Network: f, Random: rand.New(rand.NewPCG(uint64(f.now), 2)), Logger: slog.New(slog.DiscardHandler)})
	var err error
	f.Host, err = NewHost(Config{
		Reactor: r, Table: directory.NewTable(directory.Archive{GroupCount: 2}), Log: f, Records: f.records, Decoder: ledger.Decoder{}, VolatileWatermarks: f,
		BeginLeadership: func(*Leader) LeaderObserver { return idleObserver{} }, HandleLeaderChange: func(*Replica) {},
	})
	testassert.RequireNoError(f.t, err)
	if f.polledWatermarks != nil {
		f.table.Peers.MergePeer(protocol.PeerRecord{ID: nonMemberID, Revision: 1, Address: "monitor:7100"})
	}
	f.reactor.Flush()
}

func (f *messageFixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += timing.TickInterval {
		f.reactor.Flush()
	}
}

func (f *messageFixture) deliverMessage(sender protocol.PeerID, message protocol.Message) {
	f.reactor.Deliver(protocol.Caller{ID: sender, Role: protocol.RolePeer}, protocol.Envelope{Body: protocol.Payload{Message: message}}, func(protocol.Envelope) {})
	f.reactor.Flush()
}

func (f *messageFixture) encodeRaftMessage(sender protocol.PeerID, target protocol.ReplicaID, message *raftpb.Message) []byte {
	message.From, message.To = new(uint64(sender)), new(uint64(target))
	encoded, err := proto.Marshal(message)
	testassert.RequireNoError(f.t, err)
	return encoded
}

func (f *messageFixture) deliverRaftMessage(sender protocol.PeerID, message *raftpb.Message) {
	f.deliverMessage(sender, &protocol.RaftBatch{Packets: []protocol.RaftPacket{{Message: f.encodeRaftMessage(sender, localID, message)}}})
}

// gossipNonMember makes the gossiped route list a peer that the group has not added.
func (f *messageFixture) gossipNonMember() {
	members := append(slices.Clone(initialRoute.Members), protocol.Member{Peer: nonMemberID, Replica: nonMemberID})
	f.table.Routes.MergeGroupConfig(protocol.GroupConfig{Position: initialRoute.Position + 1, Members: members})
}

// newAppend returns an append that commits one entry after the first snapshot.
func newAppend(term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Message {
	index := uint64(BootstrapIndex + 1)
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: &term, LogTerm: new(uint64(1)), Index: new(index - 1), Commit: &index,
		Entries: []*raftpb.Entry{{Term: &term, Index: &index, Type: &entryType, Data: data}},
	}
}

func encodeChange(changeType raftpb.ConfChangeType, members ...protocol.Member) []byte {
	encoded, err := proto.Marshal(&raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(3)), Context: protocol.Encode(&protocol.GroupConfig{Members: members})})
	assertNoError(err)
	return encoded
}

func TestInvalidEntryNeverReachesTheLog(t *testing.T) {
	member := initialRoute.Members[0]
	for name, message := range map[string]*raftpb.Message{
		"undecodable command": newAppend(leaderTerm, raftpb.EntryNormal, []byte{0xc1}),
		"undecodable change":  newAppend(leaderTerm, raftpb.EntryConfChange, []byte{0xff}),
		"unsupported type":    newAppend(leaderTerm, raftpb.EntryConfChangeV2, []byte{0xc1}),
		"no voter":            newAppend(leaderTerm, raftpb.EntryConfChange, encodeChange(raftpb.ConfChangeRemoveNode)),
		"repeated member":     newAppend(leaderTerm, raftpb.EntryConfChange, encodeChange(raftpb.ConfChangeRemoveNode, member, member)),
	} {
		t.Run(name, func(t *testing.T) {
			f := newMessageFixture(t)
			f.deliverRaftMessage(leaderID, message)
			f.restartHost()
			if replica := f.GetReplica(0); replica.getTail().Index != BootstrapIndex || replica.isDisqualified {
				t.Errorf("the log ends at %+v, and isDisqualified is %t", replica.getTail(), replica.isDisqualified)
			}
		})
	}
}

func TestRaftPanicDisqualifiesOnlyItsReplica(t *testing.T) {
	f := newMessageFixture(t)
	const unknownChangeType = 77
	f.deliverRaftMessage(leaderID, newAppend(leaderTerm, raftpb.EntryConfChange, encodeChange(unknownChangeType, initialRoute.Members...)))
	f.restartHost()
	if !f.GetReplica(0).isDisqualified || f.GetStatus().DisqualifiedCount != 1 {
		t.Error("the replica is not disqualified")
	}
}

func TestGossipedRouteAdmitsNoSenderBesideALeader(t *testing.T) {
	f := newMessageFixture(t)
	f.gossipNonMember()
	f.deliverRaftMessage(nonMemberID, newAppend(leaderTerm+1, raftpb.EntryNormal, nil))
	if replica := f.GetReplica(0); replica.term != leaderTerm {
		t.Fatalf("the term is %d, expected %d", replica.term, leaderTerm)
	}
	// The sender may be a leader that joined while this replica was behind.
	f.advanceTime(timing.ElectionTimeout)
	f.deliverRaftMessage(nonMemberID, newAppend(leaderTerm+1, raftpb.EntryNormal, nil))
	if replica := f.GetReplica(0); replica.GetLeaderPeer() != nonMemberID || !replica.acceptsPeer(nonMemberID) {
		t.Fatalf("a replica whose leader is silent follows peer %d, expected %d", replica.GetLeaderPeer(), nonMemberID)
	}
}

func TestKnownIssueForgedRouteAdmitsAnOutsiderToALeaderlessReplica(t *testing.T) {
	f := newMessageFixture(t)
	f.gossipNonMember()
	f.advanceTime(timing.ElectionTimeout)
	f.deliverMessage(nonMemberID, &protocol.RecordWatermarks{Watermarks: []protocol.Watermark{{Replica: localID, Sequence: 1 << 40}}})
	var violation error
	if f.GetReplica(0).isDisqualified {
		violation = errors.New("a peer outside the group has disqualified a replica")
	}
	testassert.ExpectKnownIssue(t, violation)
}

// The other members keep answering with the true route. A superseded replica hands its ledger to the forger, and is then deleted.
func TestKnownIssueForgedRouteRemovesAReplicaOfAHealthyGroup(t *testing.T) {
	for name, generation := range map[string]protocol.Generation{"same generation": 0, "later generation": 1} {
		t.Run(name, func(t *testing.T) {
			f := newMessageFixture(t)
			replica := f.GetReplica(0)
			forged := protocol.GroupConfig{Position: protocol.NewPosition(generation, 100), Members: []protocol.Member{{Peer: nonMemberID, Replica: nonMemberID}}}
			f.nonMemberAnswer = &protocol.ReplicaState{Replica: nonMemberID, Route: forged}
			f.table.Routes.MergeGroupConfig(forged)
			f.advanceTime(timing.ElectionTimeout)
			var violation error
			if replica.IsDeleted() || replica.IsSuperseded() {
				violation = errors.New("one peer outside the group has removed a replica")
			}
			testassert.ExpectKnownIssue(t, violation)
		})
	}
}

func TestEmptyReplicaAcceptsOnlyTheSnapshotOfAWitness(t *testing.T) {
	f := newMessageFixture(t)
	const group = 1
	id := f.CreateReplica(group, leaderID)
	early := newAppend(leaderTerm, raftpb.EntryNormal, nil)
	early.Index, early.LogTerm, early.Entries[0].Index = new(uint64(0)), new(uint64(0)), new(uint64(1))
	f.deliverMessage(leaderID, &protocol.RaftBatch{Packets: []protocol.RaftPacket{{Group: group, Message: f.encodeRaftMessage(leaderID, id, early)}}})
	for _, sender := range []protocol.PeerID{nonMemberID, leaderID} {
		members := []protocol.Member{{Peer: sender, Replica: protocol.ReplicaID(sender)}, {Peer: localID, Replica: id, IsLearner: true}}
		state := newBootstrapState(id, ledger.New(protocol.GroupConfig{Group: group, Position: BootstrapIndex, Members: members}))
		snapshot, err := raftStorage{state}.Snapshot()
		testassert.RequireNoError(t, err)
		f.deliverMessage(sender, &protocol.SnapshotChunk{
			Group: group, Replica: id, IsLast: true, Data: state.machine.EncodeSnapshot(),
			Message: f.encodeRaftMessage(sender, id, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: new(uint64(leaderTerm)), Snapshot: snapshot}),
		})
		if hasLedger := f.GetReplica(group) != nil; hasLedger != (sender == leaderID) {
			t.Errorf("after the snapshot of peer %d, hasLedger is %t", sender, hasLedger)
		}
	}
}

// FuzzRaftMessages checks that no messages of the members end the process, or leave a log that cannot start.
// Each step of the script has one byte for each field, so that indexes and terms often match.
func FuzzRaftMessages(fuzzer *testing.F) {
	const stepSize = 8
	fuzzer.Add([]byte{byte(raftpb.MsgApp), 0, 2, 1, 1, 2, 1, 0}, []byte{0xc1})
	fuzzer.Add([]byte{byte(raftpb.MsgApp), 0, 2, 1, 1, 2, 2, 0}, encodeChange(raftpb.ConfChangeRemoveNode, initialRoute.Members[:2]...))
	fuzzer.Add([]byte{byte(raftpb.MsgSnap), 0, 2, 1, 5, 5, 0, 0}, ledger.New(protocol.GroupConfig{Position: 5, Members: initialRoute.Members}).EncodeSnapshot())
	fuzzer.Add([]byte{
		byte(raftpb.MsgTimeoutNow), 0, 2, 0, 0, 0, 0, 0, byte(raftpb.MsgVoteResp), 0, 3, 0, 0, 0, 0, 0,
		byte(raftpb.MsgAppResp), 0, 3, 0, 2, 0, 0, 1, byte(raftpb.MsgAppResp), 1, 3, 0, 9, 0, 0, 1, byte(raftpb.MsgHeartbeatResp), 1, 3, 0, 0, 0, 0, 1,
	}, []byte{})
	fuzzer.Fuzz(func(t *testing.T, script, data []byte) {
		f := newMessageFixture(t)
		for step := range slices.Chunk(script[:len(script)/stepSize*stepSize], stepSize) {
			getField := func(index int) *uint64 { return new(uint64(step[index] % 16)) }
			sender := protocol.PeerID(leaderID + step[1]%2)
			message := &raftpb.Message{
				Type: raftpb.MessageType(step[0] % 24).Enum(), Reject: new(step[1]&2 != 0), Term: getField(2), LogTerm: getField(3),
				Index: getField(4), Commit: getField(5), RejectHint: getField(5),
			}
			if step[1]&4 != 0 {
				message.Context = data
			}
			if kind := step[6] % 4; kind != 0 {
				message.Entries = []*raftpb.Entry{{Term: message.Term, Index: new(*message.Index + 1), Type: raftpb.EntryType(kind - 1).Enum(), Data: data}}
			}
			if message.GetType() == raftpb.MsgSnap {
				message.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: message.Index, Term: message.LogTerm}}
				f.deliverMessage(sender, &protocol.SnapshotChunk{Replica: localID, IsLast: true, Data: data, Message: f.encodeRaftMessage(sender, localID, message)})
			} else {
				f.deliverRaftMessage(sender, message)
			}
			f.advanceTime(time.Duration(step[7]%16) * timing.TickInterval)
		}
		f.restartHost()
		f.advanceTime(3 * timing.ElectionTimeout)
	})
}

func TestOutsidersWatermarkDisqualifiesOnlyAnUntrustedReplica(t *testing.T) {
	for _, hasRebooted := range []bool{false, true} {
		f := newMessageFixture(t)
		f.polledWatermarks = []protocol.Watermark{{Replica: localID, Sequence: 1000}, {Replica: leaderID, Sequence: 1000}}
		f.hasRebooted = hasRebooted
		f.restartHost()
		replica := f.GetReplica(0)
		if replica.isDisqualified != hasRebooted || len(replica.getWatermarks()) > 1 {
			t.Errorf("with hasRebooted %t, isDisqualified is %t and the replica relays %v", hasRebooted, replica.isDisqualified, replica.getWatermarks())
		}
	}
}
