package simulator

const stagedLossTests = "TestStagedWriteSurvivesTheLossOfAPeerAtEachStep"

// stagingMutations each remove one rule of the staged commit.
var stagingMutations = []mutation{
	{
		name: "S1 leader requires no protection", file: "core/witness/staging.go", tests: stagedLossTests,
		original: "&& !isOff &&", replacement: "&& !isOff && false &&",
	},
	{
		name: "S1 commit needs only a planned stripe", file: "core/ledger/stripes/staging.go", tests: stagedLossTests,
		original: "!s.IsEncoded {\n\t\treturn false", replacement: "!s.IsEncoded {\n\t\treturn s != nil",
	},
	{
		name: "S1 commit without T1", file: "core/ledger/stripes/staging.go", tests: "TestParitySeeds",
		original: "return recorded.protectsMember(", replacement: "return true || recorded.protectsMember(",
	},
	{
		name: "S1 manifest ignores its chunks", file: "core/ledger/staging.go", tests: "TestStagedWriteSurvivesAnElectionAtEachStep",
		original: "chunk != nil && !l.stripes", replacement: "false && !l.stripes",
	},
	{
		name: "S1 repeatable overwrite is not staged", file: "core/ledger/staging.go", tests: "TestParitySeeds",
		original: "|| target != nil ||", replacement: "||",
	},
	{
		name: "S1 commit leaves the version out of its stripe", file: "core/ledger/writes.go", tests: stagedLossTests,
		original: "stripes.GetStaging(l.stripes).CommitVersion(", replacement: "func(stripes.Staging, ...any) {}(stripes.GetStaging(l.stripes), ",
	},
	{
		name: "S2 client takes a repeatable item for protected", file: "core/operation/store.go", tests: "TestParitySeeds",
		original: "&& !w.item.IsRepeatable", replacement: "",
	},
	{
		name: "S3 abort keeps the staged key", file: "core/ledger/stripes/staging.go", tests: "TestStagedVersionOutlivesTheOtherMembersOfItsStripe",
		original: "g.table.eraseColumn(s.getColumn(version.getSlot()))", replacement: "",
	},
	{
		name: "S3 cancelled item keeps its key", file: "core/ledger/stripes/staging.go", tests: "TestStagedVersionThatADeleteCancelsLeavesNothing",
		original: "|| !version.store.IsStaged(version.index)", replacement: "",
	},
	{
		name: "stripe of an aborted version stays staged", file: "core/ledger/stripes/staging.go", tests: "TestAbortedStagedStoreLeavesNothing",
		original: "g.table.eraseColumn(s.getColumn(version.getSlot()))", replacement: "g.table.eraseColumn(s.getColumn(version.getSlot())); s.StagedSlots.AddSlot(version.getSlot())",
	},
	{
		name: "snapshot omits the staged columns", file: "core/ledger/stripes/snapshot.go", tests: "TestSnapshotHasTheStagedVersions",
		original: "GetStaging(t).addColumn(s, version, planned.Key)", replacement: "_ = version",
	},
	{
		name: "recovery keeps the staged columns", file: "core/ledger/stripes/recovery.go", tests: "TestStagedWriteIsRecoveredWithoutAHolderAtEachStep",
		original: "GetStaging(t).RemoveEndedVersions()", replacement: "",
	},
	{
		name: "higher staged version commits first", file: "core/witness/staging.go", tests: "TestHotNameStarvesNoWriter$",
		original: "awaited[verified.Object] = true", replacement: "awaited[verified.Object] = false",
	},
	{
		name: "leader never aborts a staged store", file: "core/witness/staging.go", tests: "TestLeaderAbortsAStagedStoreThatGetsNoParity",
		original: "case (isOverdue ||", replacement: "case (isOverdue && false ||",
	},
	{
		name: "receiver in danger waits for a staged store", file: "core/holder/receive.go", tests: "TestReceiverInDangerGivesUpAStagedStore",
		original: "refusal != nil && !staged.MayHaveCommitted", replacement: "false && !staged.MayHaveCommitted",
	},
	{
		name: "restarted receiver in danger waits for a staged store", file: "core/holder/copy_actions.go", tests: "TestReceiverInDangerGivesUpAStagedStore",
		original: "&& !staged.MayHaveCommitted", replacement: "&& !staged.MayHaveCommitted && false",
	},
}
