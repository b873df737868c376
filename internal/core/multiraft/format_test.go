package multiraft

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// fixture is a WitnessRecord with the snapshot of a recovering group, commands and a configuration change,
// and the LedgerSnapshot that its release reaches from that record.
type fixture struct {
	recordPath, ledgerPath string
	commands               []protocol.Command
}

var (
	// The group of openFixture accepts writes from its bootstrap snapshot on.
	openFixture   = fixture{"testdata/v1/record", "testdata/v1/ledger", listFixtureCommands()}
	closedFixture = fixture{"testdata/v1/closed_record", "testdata/v1/closed_ledger", []protocol.Command{
		&protocol.Adopt{Holder: 1, Labels: []protocol.Label{{Object: protocol.ObjectID{1}, Transfer: 7, Version: 6}}, Generation: 1},
		&protocol.Adopt{Holder: 2, Labels: []protocol.Label{{Object: protocol.ObjectID{2}, Transfer: 9, Version: 8}}, Generation: 1, LacksBytes: true},
		&protocol.Delete{Token: protocol.WriteToken{Since: protocol.NewPosition(1, BootstrapIndex)}, Object: protocol.ObjectID{1}},
		&protocol.RecordProgress{Generation: 1, AskedPeers: []protocol.PeerID{2, 1}},
	}}
	mergeFixture = fixture{"testdata/v1/merge_record", "testdata/v1/merge_ledger", []protocol.Command{
		&protocol.Adopt{Holder: 2, Labels: []protocol.Label{{Object: protocol.ObjectID{1}, Transfer: 7, Version: 6}}, Generation: 1},
		&protocol.MergeSurvivor{Witness: protocol.Member{Peer: 1, Replica: 10}, RecoveryBase: 12, Objects: []protocol.SurvivorObject{
			{Record: protocol.Record{Label: protocol.Label{Object: protocol.ObjectID{2}, Transfer: 9, Version: 8}}, UndecidedTransfers: []protocol.TransferID{12}},
		}},
	}}
	keptLabels  = []protocol.Label{{Transfer: 6, Version: 6}, {Transfer: 7, Version: 7}, {Transfer: 8, Version: 8}}
	keptFixture = fixture{"testdata/v1/kept_record", "testdata/v1/kept_ledger", []protocol.Command{
		&protocol.Adopt{Holder: 1, Labels: keptLabels, Generation: 1},
		&protocol.PrepareHandoff{Receiver: 2, Copies: []protocol.CopyRef{keptLabels[0].GetRef()}, IsRescue: true, Labels: keptLabels[:1]},
		&protocol.RecordProgress{Generation: 1, AwaitedPeers: []protocol.PeerID{5}, OpensGroup: true, ConfirmsAbsence: true, AcceptedLossCount: 3},
		&protocol.DiscardVersions{Versions: []protocol.CopyRef{keptLabels[1].GetRef()}},
	}}
	// The first command is the form that a group of the base format logs for the last one.
	forkFixture = fixture{"testdata/v1/fork_record", "testdata/v1/fork_ledger", []protocol.Command{
		&protocol.ConfirmWipes{AssumesFork: true}, &protocol.RaiseFormat{Version: protocol.FormatVersioned},
		&protocol.DeclareFork{ForeignTransfers: []protocol.HeldTransfer{{Holder: 5, Transfer: 2}}},
	}}
	disputeFixture = fixture{"testdata/v1/dispute_record", "testdata/v1/dispute_ledger", []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatVersioned}, &protocol.AddDisputes{Holder: 1, Objects: []protocol.ObjectID{{1}}},
		&protocol.AddDisputes{Holder: 2, Objects: []protocol.ObjectID{{2}}}, &protocol.EndDisputes{Holder: 1},
	}}
	monitorFixture = fixture{"testdata/v1/monitor_record", "testdata/v1/monitor_ledger", []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatVersioned}, &protocol.SetMonitors{Peers: []protocol.PeerID{5, 6, 7}},
	}}
	parityFixture         = fixture{"testdata/v1/parity_record", "testdata/v1/parity_ledger", listParityCommands()}
	uploadFixture         = fixture{"testdata/v1/upload_record", "testdata/v1/upload_ledger", listUploadCommands()}
	trimFixture           = fixture{"testdata/v1/trim_record", "testdata/v1/trim_ledger", listTrimCommands()}
	policyFixture         = fixture{"testdata/v1/policy_record", "testdata/v1/policy_ledger", listPolicyCommands()}
	stagingFixture        = fixture{"testdata/v1/staging_record", "testdata/v1/staging_ledger", listStagingCommands()}
	fixtureCollectionName = protocol.SealedName{}.AppendSegment([]byte("name"))
	collectionFixture     = fixture{"testdata/v1/collection_record", "testdata/v1/collection_ledger", []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatVersioned},
		&protocol.SetCollections{States: []protocol.Collection{{ID: 7, Name: fixtureCollectionName, Revision: 1, Generation: 2, MinGeneration: 2}}},
		&protocol.ChangeCollection{State: protocol.Collection{ID: 7, Name: fixtureCollectionName, Revision: 2, IsHeld: true, Epoch: 9}},
		&protocol.ChangeCollection{State: protocol.Collection{ID: 7, Name: fixtureCollectionName, Revision: 4}},
	}}
	raiseFixture = fixture{"testdata/v1/raise_record", "testdata/v1/raise_ledger", []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatVersioned}, &protocol.RaiseFormat{Version: protocol.FormatBase},
	}}
)

var addsFixtures = flag.Bool("add-fixtures", false, "write each fixture that does not exist")

func getFixtureTransfer(commandIndex uint64) protocol.TransferID {
	return protocol.TransferID(protocol.NewPosition(1, BootstrapIndex+1+commandIndex))
}

// listFixtureCommands returns the commands of the entries that follow the bootstrap snapshot of generation 1.
func listFixtureCommands() []protocol.Command {
	newToken := func(id byte) protocol.WriteToken {
		return protocol.WriteToken{Request: protocol.RequestID{id}, Since: protocol.NewPosition(1, BootstrapIndex)}
	}
	newStore := func(id byte) *protocol.PrepareStore {
		item := protocol.StoreItem{Object: protocol.ObjectID{id}, Name: []byte("name"), Size: 5, Digest: protocol.Digest{id}, Key: protocol.RequestID{id}}
		return &protocol.PrepareStore{Token: newToken(id), Items: []protocol.StoreItem{item}, Receiver: 1}
	}
	newCommit := func(commandIndex uint64, id byte) *protocol.Commit {
		return &protocol.Commit{Transfer: getFixtureTransfer(commandIndex), Objects: []protocol.VerifiedObject{{Object: protocol.ObjectID{id}, Digest: protocol.Digest{id}}}}
	}
	adopted := protocol.Label{Object: protocol.ObjectID{9}, Transfer: 7, Version: 6, Size: 3}
	return []protocol.Command{
		newStore(1), newCommit(0, 1), newStore(2), newCommit(2, 2), newStore(3), &protocol.Commit{Transfer: getFixtureTransfer(4), IsVerified: true},
		newStore(4), &protocol.Abort{Transfer: getFixtureTransfer(6)}, newStore(5),
		&protocol.PrepareHandoff{Receiver: 2, Copies: []protocol.CopyRef{{Object: protocol.ObjectID{1}, Transfer: getFixtureTransfer(0)}}},
		&protocol.Delete{Token: newToken(6), Object: protocol.ObjectID{2}},
		&protocol.Delete{Token: newToken(7), Object: protocol.ObjectID{3}},
		&protocol.ConfirmWipes{Copies: []protocol.CopyRef{{Object: protocol.ObjectID{2}, Transfer: getFixtureTransfer(2), Version: protocol.Version(getFixtureTransfer(2))}}},
		&protocol.Adopt{Holder: 1, Labels: []protocol.Label{adopted}},
		&protocol.Describe{Object: adopted.Object, Version: adopted.Version, Name: []byte("adopted"), Attributes: []byte("attributes")},
		&protocol.ReportDamage{Damage: protocol.CodeCorrupt, Copies: []protocol.CopyRef{adopted.GetRef()}},
		&protocol.FinishRecovery{},
	}
}

// listParityCommands stores a document, encodes its stripe, rebuilds the document, and releases one row. Peer 1 is the party to every transfer.
func listParityCommands() []protocol.Command {
	document, digest := protocol.ObjectID{1}, protocol.Digest{1}
	columns := []protocol.ColumnPlan{{Object: document, Version: protocol.Version(getFixtureTransfer(2)), Key: protocol.MemberKey{1}}}
	encoding := &protocol.Commit{Transfer: getFixtureTransfer(4)}
	for slot := protocol.Slot(1); slot < protocol.MinColumnCount+protocol.SpareShardCount; slot++ {
		columns = append(columns, protocol.ColumnPlan{Slot: slot, Key: protocol.MemberKey{byte(slot), 1}})
		encoding.Objects = append(encoding.Objects, protocol.VerifiedObject{Object: protocol.NewParityID(0, 1, 7, slot), Digest: protocol.Digest{byte(slot), 2}})
	}
	token := protocol.WriteToken{Request: protocol.RequestID{1}, Since: protocol.NewPosition(1, BootstrapIndex)}
	return []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatVersioned}, &protocol.RecordProgress{OpensGroup: true},
		&protocol.PrepareStore{Token: token, Items: []protocol.StoreItem{{Object: document, Name: []byte("name"), Size: 5, Digest: digest}}, Receiver: 1},
		&protocol.Commit{Transfer: getFixtureTransfer(2), IsVerified: true},
		&protocol.PrepareDerivation{Encoder: 1, GroupCount: 1, Stripes: []protocol.StripePlan{{ID: 7, Columns: columns[:protocol.MinColumnCount], ParitySlots: 0b1111_1111_1110}}},
		encoding, &protocol.MarkHolders{Lost: []protocol.PeerID{1}},
		&protocol.PrepareDerivation{Encoder: 1, GroupCount: 1, Stripes: []protocol.StripePlan{{ID: 7, RebuiltSlots: 1}}},
		&protocol.Commit{Transfer: getFixtureTransfer(7), Objects: []protocol.VerifiedObject{{Object: document, Digest: digest}}},
		&protocol.ClearFormerHolder{Holder: 1}, &protocol.RemoveParity{Stripes: []protocol.StripeID{8}},
		&protocol.ReleaseParity{Copies: []protocol.CopyRef{{Object: encoding.Objects[0].Object, Transfer: encoding.Transfer}}},
		&protocol.MarkHolders{Missing: []protocol.PeerID{1}}, &protocol.MarkHolders{Elapsed: 9},
		&protocol.PrepareDerivation{Encoder: 1, GroupCount: 1, Stripes: []protocol.StripePlan{{ID: 7, ParitySlots: 0b110}}},
	}
}

// listPolicyCommands encodes the stripe of listParityCommands, and then logs a policy in the format that has one.
func listPolicyCommands() []protocol.Command {
	return append(listParityCommands()[:6:6],
		&protocol.RaiseFormat{Version: protocol.FormatTolerance}, &protocol.SetParityPolicy{Policy: protocol.ParityPolicy{TargetTolerance: 2, IsFull: true}})
}

// listStagingCommands leaves one staged version in a stripe that is being encoded.
func listStagingCommands() []protocol.Command {
	document, store := protocol.ObjectID{1}, getFixtureTransfer(2)
	token := protocol.WriteToken{Request: protocol.RequestID{1}, Since: protocol.NewPosition(1, BootstrapIndex)}
	columns := []protocol.ColumnPlan{{Object: document, Version: protocol.Version(store), Key: protocol.MemberKey{1}}}
	return []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatTolerance}, &protocol.RecordProgress{OpensGroup: true},
		&protocol.PrepareStore{Token: token, Items: []protocol.StoreItem{{Object: document, Name: []byte("name"), Size: 5}}, Receiver: 2, RequiresProtection: true},
		&protocol.Stage{Transfer: store, Indexes: []int{0}},
		&protocol.PrepareDerivation{Encoder: 1, GroupCount: 1, Stripes: []protocol.StripePlan{{ID: 7, Columns: columns, ParitySlots: 0b1111_1111_1110}}},
	}
}

// listUploadCommands publishes one of the two chunks of upload 1, ends upload 2, and leaves upload 3 idle.
func listUploadCommands() []protocol.Command {
	document := protocol.ObjectID{1}
	newOpen := func(id protocol.UploadID) *protocol.OpenUpload {
		return &protocol.OpenUpload{Upload: protocol.NewChunkID(document, 1, id, 0).GetChunkPrefix(), Object: document, IdleTimeout: protocol.MaxUploadTimeout}
	}
	newStore := func(id byte, items ...protocol.StoreItem) *protocol.PrepareStore {
		return &protocol.PrepareStore{Token: protocol.WriteToken{Request: protocol.RequestID{id}, Since: protocol.NewPosition(1, BootstrapIndex)}, Items: items, Receiver: 1}
	}
	link := protocol.ManifestLink{Upload: newOpen(1).Upload, ChunkCount: 1}
	return []protocol.Command{
		&protocol.RaiseFormat{Version: protocol.FormatVersioned}, &protocol.FinishRecovery{}, newOpen(1), newOpen(2), newOpen(3),
		newStore(1, protocol.StoreItem{Object: link.Upload.GetChunkID(0)}, protocol.StoreItem{Object: link.Upload.GetChunkID(1)}),
		&protocol.Commit{Transfer: getFixtureTransfer(5), IsVerified: true},
		newStore(2, protocol.StoreItem{Object: document, Name: []byte("name"), Attributes: link.AppendTo(nil), Chunks: []protocol.ChunkIndex{1}}),
		&protocol.Commit{Transfer: getFixtureTransfer(7), IsVerified: true},
		&protocol.EndUpload{Upload: newOpen(2).Upload}, &protocol.CollectUploads{Elapsed: 5}, &protocol.CollectUploads{Elapsed: 9}, &protocol.DiscardOrphanedChunks{},
	}
}

// listTrimCommands continues listUploadCommands. It adopts a surplus chunk of upload 1 and an orphan after the recovery, and trims the former.
func listTrimCommands() []protocol.Command {
	document := protocol.ObjectID{1}
	newLabel := func(id protocol.UploadID) protocol.Label {
		return protocol.Label{Object: protocol.NewChunkID(document, 1, id, 2), Transfer: 7, Version: 6}
	}
	return append(listUploadCommands(),
		&protocol.RaiseFormat{Version: protocol.FormatTolerance}, &protocol.Adopt{Holder: 1, Labels: []protocol.Label{newLabel(1), newLabel(4)}},
		&protocol.TrimUpload{Object: document, Version: protocol.Version(getFixtureTransfer(7)), Chunks: []protocol.ChunkIndex{1}})
}

func createFixtureRecord(t *testing.T, commands []protocol.Command) []byte {
	members := []protocol.Member{{Peer: 3, Replica: 30}, {Peer: 4, Replica: 40, IsLearner: true}}
	initial := ledger.New(protocol.GroupConfig{})
	initial.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(1, BootstrapIndex), Members: members[:1]}, 0, ledger.UnconfirmedLog{})
	for _, command := range commands {
		if page, isMerge := command.(*protocol.MergeSurvivor); isMerge {
			initial.GetRecovery().AwaitWitnesses([]protocol.Member{page.Witness})
		}
	}
	write := newBootstrapState(members[0].Replica, initial).newCompleteWrite()
	appendEntry := func(entryType raftpb.EntryType, data []byte) {
		write.Commit++
		write.Entries = append(write.Entries, protocol.RaftEntry{Term: 1, Index: write.Commit, Type: int32(entryType), Data: data})
	}
	for index, command := range commands {
		appendEntry(raftpb.EntryNormal, protocol.Encode(&protocol.LogEntry{
			Caller: protocol.Caller{ID: 1}, Time: protocol.Timestamp(1000 + index), Command: protocol.Operation{Message: command},
		}))
	}
	change, err := proto.Marshal(&raftpb.ConfChange{
		Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(members[1].Replica)), Context: protocol.Encode(&protocol.GroupConfig{Members: members}),
	})
	testassert.RequireNoError(t, err)
	appendEntry(raftpb.EntryConfChange, change)
	return encodeRecord(write)
}

// replayRecord expects the record to replay to the snapshot, and returns that ledger.
func (f fixture) replayRecord(t *testing.T) *ledger.Ledger {
	_, err := os.Stat(f.recordPath)
	isAdded := *addsFixtures && errors.Is(err, os.ErrNotExist)
	if isAdded {
		testassert.RequireNoError(t, os.WriteFile(f.recordPath, createFixtureRecord(t, f.commands), 0o644))
	}
	record, err := os.ReadFile(f.recordPath)
	testassert.RequireNoError(t, err)
	states, _, err := restoreStates([][]byte{record}, ledger.Decoder{})
	testassert.RequireNoError(t, err)
	replayed := states[0].machine.(*ledger.Ledger)
	replayed.GetTimeline().Reset(replayed.GetApplied()) // The releases of the fixtures have none.
	if isAdded {
		testassert.RequireNoError(t, os.WriteFile(f.ledgerPath, replayed.EncodeSnapshot(), 0o644))
	}
	snapshot, err := os.ReadFile(f.ledgerPath)
	testassert.RequireNoError(t, err)
	expected, err := ledger.DecodeSnapshot(snapshot)
	testassert.RequireNoError(t, err)
	if !bytes.Equal(replayed.EncodeSnapshot(), expected.EncodeSnapshot()) {
		t.Errorf("%s no longer replays to %s, so replicas of different releases would diverge", f.recordPath, f.ledgerPath)
	}
	return expected
}

func TestRecordOfClosedGroupReplaysToItsSnapshot(t *testing.T) {
	expected := closedFixture.replayRecord(t)
	status := expected.GetStatus(&protocol.GetGroupStatus{}, 0, 0)
	if _, refusal := expected.GetRecord(protocol.ObjectID{1}); status.ObjectCount != 2 || status.DamagedCount != 1 || refusal == nil {
		t.Errorf("the snapshot has the status %+v and the refusal %v, expected a closed group with 2 objects, 1 damaged", status, refusal)
	}
}

func TestRecordOfMergeReplaysToItsSnapshot(t *testing.T) {
	if status := mergeFixture.replayRecord(t).GetStatus(&protocol.GetGroupStatus{}, 0, 0); status.ObjectCount != 1 || status.DamagedCount != 1 {
		t.Errorf("the snapshot has the status %+v, expected only the witness's record, as unrecovered", status)
	}
}

func TestRecordOfKeptVersionsReplaysToItsSnapshot(t *testing.T) {
	if kept := keptFixture.replayRecord(t).GetRecovery().ListQuarantinedRecords(); len(kept) != 1 || kept[0].Label != keptLabels[0] {
		t.Errorf("the snapshot keeps %+v, expected only %+v", kept, keptLabels[0])
	}
}

func TestRecordOfRaiseReplaysToItsSnapshot(t *testing.T) {
	if format := raiseFixture.replayRecord(t).GetFormat(); format != protocol.FormatVersioned {
		t.Errorf("the snapshot has format version %d, expected %d", format, protocol.FormatVersioned)
	}
}

func TestRecordOfStagingReplaysToItsSnapshot(t *testing.T) {
	if stripe := stagingFixture.replayRecord(t).GetStripes().FindStripe(7); stripe == nil || stripe.StagedSlots != 1 {
		t.Errorf("the snapshot has the stripe %+v, expected one with a staged version in slot 0", stripe)
	}
}

func TestRecordOfDisputesReplaysToItsSnapshot(t *testing.T) {
	if holders := disputeFixture.replayRecord(t).GetDisputes().ListHolders(); !slices.Equal(holders, []protocol.PeerID{2}) {
		t.Errorf("the snapshot has disputes of the peers %v, expected only 2", holders)
	}
}

func TestRecordOfMonitorsReplaysToItsSnapshot(t *testing.T) {
	if monitors := monitorFixture.replayRecord(t).GetMonitors(); !slices.Equal(monitors.Peers, []protocol.PeerID{5, 6, 7}) {
		t.Errorf("the snapshot has the monitors %v, expected 5, 6 and 7", monitors.Peers)
	}
}

func TestRecordOfParityReplaysToItsSnapshot(t *testing.T) {
	replayed := parityFixture.replayRecord(t)
	status := replayed.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, 0, 0)
	replayed.GetStripes().CompleteStatus(status, true, nil)
	marks := replayed.GetStripes().ListMissingHolders()
	if status.Parity.ObjectCount != 10 || status.Holders[0].RebuiltCount != 1 || status.PendingTransferCount != 1 || !slices.Equal(marks, []protocol.MissingHolder{{Holder: 1, Duration: 9}}) {
		t.Errorf("the snapshot has the status %+v and the marks %+v, expected 10 rows, 1 rebuilt document, 1 transfer and 1 missing holder", status, marks)
	}
}

func TestRecordOfUploadsReplaysToItsSnapshot(t *testing.T) {
	replayed := uploadFixture.replayRecord(t)
	if count, open := replayed.GetRecords().GetChunkCount(), replayed.GetUploads().ListUploads(); count != 1 || len(open) != 1 || open[0].IdleDuration != 9 {
		t.Errorf("the snapshot has %d chunks and the uploads %+v, expected 1 chunk and 1 upload that has been idle for 9 ns", count, open)
	}
}

func TestRecordOfPolicyReplaysToItsSnapshot(t *testing.T) {
	table, expected := policyFixture.replayRecord(t).GetStripes(), protocol.ParityPolicy{TargetTolerance: 2, IsFull: true}
	if table.GetPolicy() != expected || table.GetStripeCount() != 1 {
		t.Errorf("the snapshot has %d stripes and the policy %+v, expected 1 and %+v", table.GetStripeCount(), table.GetPolicy(), expected)
	}
}

func TestRecordOfTrimReplaysToItsSnapshot(t *testing.T) {
	if count := trimFixture.replayRecord(t).GetRecords().GetChunkCount(); count != 2 {
		t.Errorf("the ledger has %d chunks, expected the listed one and the orphan", count)
	}
}

func TestRecordOfCollectionsReplaysToItsSnapshot(t *testing.T) {
	if state := collectionFixture.replayRecord(t).GetCollections().GetStates().FindByID(7); !state.IsHeld || state.Epoch != 9 || state.MinGeneration != 2 {
		t.Errorf("the snapshot has the collection %+v, expected a hold, an epoch of 9 ns and the minimum generation 2", state)
	}
}

func TestRecordOfForkReplaysToItsSnapshot(t *testing.T) { forkFixture.replayRecord(t) }

func TestVersion1RecordReplaysToVersion1Snapshot(t *testing.T) {
	expected := openFixture.replayRecord(t)
	status := expected.GetStatus(&protocol.GetGroupStatus{}, 0, 0)
	if status.ObjectCount != 2 || status.DamagedCount != 1 || status.PendingTransferCount != 2 || status.UnconfirmedWipeCount != 1 ||
		status.Recovering || len(expected.GetGroupConfig().Members) != 2 {
		t.Errorf("the snapshot has the status %+v and the route %+v, expected 2 objects, 1 damaged, 2 transfers, 1 wipe and 2 members", status, expected.GetGroupConfig())
	}
}

func TestFixtureHasEveryCommand(t *testing.T) {
	isCovered := map[string]bool{}
	for _, command := range slices.Concat(openFixture.commands, closedFixture.commands, mergeFixture.commands, keptFixture.commands, raiseFixture.commands,
		forkFixture.commands, disputeFixture.commands, monitorFixture.commands, parityFixture.commands, uploadFixture.commands, collectionFixture.commands,
		trimFixture.commands, policyFixture.commands, stagingFixture.commands) {
		isCovered[protocol.GetMessageName(command)] = true
	}
	for _, message := range protocol.CreateEmptyMessages() {
		if _, isCommand := message.(protocol.Command); isCommand && !isCovered[protocol.GetMessageName(message)] {
			t.Errorf("no fixture has the command %T", message)
		}
	}
}
