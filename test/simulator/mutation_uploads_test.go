package simulator

var uploadMutations = []mutation{
	{
		name: "manifest publishes an absent chunk", file: "core/ledger/uploads/commands.go", unitPackage: "core/ledger", tests: "ManifestPublishesOnlyRecordedChunks",
		original: "chunk == nil || t.isLost", replacement: "chunk != nil && t.isLost",
	},
	{
		name: "recovery collects an inherited upload", file: "core/ledger/generations.go", unitPackage: "core/ledger", tests: "RecoveryFromAnyStepLeavesOnlyTheChunksInUse",
		original: "l.uploads.BeginGeneration()", replacement: "",
	},
	{
		name: "consent ignores a nameless manifest", file: "core/ledger/uploads/commands.go", unitPackage: "core/ledger", tests: "RecoveryKeepsInheritedChunksUntilConsent",
		original: "case namelessCount > 0:", replacement: "case namelessCount < 0:",
	},
	{
		name: "released chunk leaves a stripe that needs it", file: "core/ledger/uploads/commands.go", unitPackage: "core/ledger", tests: "ChunkThatAStripeNeeds",
		original: "released[index] = protocol.ObjectID{}", replacement: "_ = index",
	},
	{
		name: "overwrite leaves the chunks of the old version", file: "core/ledger/writes.go", tests: "TestChunkSeeds",
		original: "l.uploads.ReleaseChunks(target)\n\t\tl.recovery.RecordOverwrite", replacement: "l.recovery.RecordOverwrite",
	},
	{
		name: "published upload stays open until its timeout", file: "core/ledger/uploads/commands.go", tests: "TestChunkSeeds",
		original: "t.closeUpload(upload)", replacement: "if retained == nil { t.closeUpload(upload) }",
	},
}
