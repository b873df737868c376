package witness

import (
	"bytes"
	"flag"
	"os"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/ledger"
	"custody/internal/protocol"
)

const (
	// recordFixturePath holds a WitnessRecord: the snapshot of a recovering group, every command, and a configuration change.
	recordFixturePath = "testdata/v1/record"
	// ledgerFixturePath holds the LedgerSnapshot that version 1 reaches from that record.
	ledgerFixturePath = "testdata/v1/ledger"
)

var writesFixtures = flag.Bool("write-fixtures", false, "replace the fixtures, which is an error once their format is released")

// listFixtureCommands returns the commands of the entries that follow the founding snapshot of generation 1.
func listFixtureCommands() []protocol.Command {
	getTransfer := func(commandIndex uint64) protocol.TransferID {
		return protocol.TransferID(protocol.NewPosition(1, foundingIndex+1+commandIndex))
	}
	newToken := func(id byte) protocol.WriteToken {
		return protocol.WriteToken{Request: protocol.RequestID{id}, Since: protocol.NewPosition(1, foundingIndex)}
	}
	newStore := func(id byte) *protocol.PrepareStore {
		item := protocol.StoreItem{Object: protocol.ObjectID{id}, Name: []byte("name"), Size: 5, Digest: protocol.Digest{id}, Key: protocol.RequestID{id}}
		return &protocol.PrepareStore{Token: newToken(id), Items: []protocol.StoreItem{item}, Receiver: 1}
	}
	newCommit := func(commandIndex uint64, id byte) *protocol.Commit {
		return &protocol.Commit{Transfer: getTransfer(commandIndex), Objects: []protocol.VerifiedObject{{Object: protocol.ObjectID{id}, Digest: protocol.Digest{id}}}}
	}
	adopted := protocol.Label{Object: protocol.ObjectID{9}, Transfer: 7, Version: 6, Size: 3}
	return []protocol.Command{
		newStore(1), newCommit(0, 1), newStore(2), newCommit(2, 2), newStore(3), &protocol.Commit{Transfer: getTransfer(4), IsVerified: true},
		newStore(4), &protocol.Abort{Transfer: getTransfer(6)}, newStore(5),
		&protocol.PrepareHandoff{Receiver: 2, Copies: []protocol.CopyRef{{Object: protocol.ObjectID{1}, Transfer: getTransfer(0)}}},
		&protocol.Delete{Token: newToken(6), Object: protocol.ObjectID{2}},
		&protocol.Delete{Token: newToken(7), Object: protocol.ObjectID{3}},
		&protocol.ConfirmWipes{Copies: []protocol.CopyRef{{Object: protocol.ObjectID{2}, Transfer: getTransfer(2), Version: protocol.Version(getTransfer(2))}}},
		&protocol.Adopt{Holder: 1, Labels: []protocol.Label{adopted}},
		&protocol.Describe{Object: adopted.Object, Version: adopted.Version, Name: []byte("adopted"), Attributes: []byte("attributes")},
		&protocol.ReportDamage{Damage: protocol.CodeCorrupt, Copies: []protocol.CopyRef{adopted.GetRef()}},
		&protocol.FinishRecovery{},
	}
}

func createFixtureRecord(t *testing.T) []byte {
	members := []protocol.Member{{Peer: 3, Replica: 30}, {Peer: 4, Replica: 40, IsLearner: true}}
	initial := ledger.New(protocol.Route{})
	initial.BeginGeneration(protocol.Route{Position: protocol.NewPosition(1, foundingIndex), Members: members[:1]})
	write := newFoundingState(members[0].Replica, initial).newCompleteWrite()
	appendEntry := func(entryType raftpb.EntryType, data []byte) {
		write.Commit++
		write.Entries = append(write.Entries, protocol.RaftEntry{Term: 1, Index: write.Commit, Type: int32(entryType), Data: data})
	}
	for index, command := range listFixtureCommands() {
		appendEntry(raftpb.EntryNormal, protocol.Encode(&protocol.LogEntry{
			Caller: protocol.Caller{ID: 1}, Time: protocol.Timestamp(1000 + index), Command: protocol.Operation{Message: command},
		}))
	}
	change, err := proto.Marshal(&raftpb.ConfChange{
		Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(members[1].Replica)), Context: protocol.Encode(&protocol.Route{Members: members}),
	})
	requireNoError(t, err)
	appendEntry(raftpb.EntryConfChange, change)
	return encodeRecord(write)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestVersion1RecordReplaysToVersion1Snapshot(t *testing.T) {
	if *writesFixtures {
		requireNoError(t, os.WriteFile(recordFixturePath, createFixtureRecord(t), 0o644))
	}
	record, err := os.ReadFile(recordFixturePath)
	requireNoError(t, err)
	states, err := restoreStates([][]byte{record})
	requireNoError(t, err)
	replayed := states[0].ledger
	if *writesFixtures {
		requireNoError(t, os.WriteFile(ledgerFixturePath, replayed.EncodeSnapshot(), 0o644))
	}
	snapshot, err := os.ReadFile(ledgerFixturePath)
	requireNoError(t, err)
	expected, err := ledger.DecodeSnapshot(snapshot)
	requireNoError(t, err)
	if !bytes.Equal(replayed.EncodeSnapshot(), expected.EncodeSnapshot()) {
		t.Error("the record no longer replays to the ledger of version 1, so replicas of different releases would diverge")
	}
	status := expected.GetStatus(&protocol.GetGroupStatus{}, 0, 0)
	if status.ObjectCount != 2 || status.DamagedCount != 1 || status.PendingTransferCount != 2 || status.UnconfirmedWipeCount != 1 ||
		status.Recovering || len(expected.GetRoute().Members) != 2 {
		t.Errorf("the snapshot has the status %+v and the route %+v, expected 2 objects, 1 damaged, 2 transfers, 1 wipe and 2 members", status, expected.GetRoute())
	}
}

func TestFixtureHasEveryCommand(t *testing.T) {
	isCovered := map[string]bool{}
	for _, command := range listFixtureCommands() {
		isCovered[protocol.GetMessageName(command)] = true
	}
	for _, message := range protocol.CreateEmptyMessages() {
		if _, isCommand := message.(protocol.Command); isCommand && !isCovered[protocol.GetMessageName(message)] {
			t.Errorf("no fixture has the command %T", message)
		}
	}
}
