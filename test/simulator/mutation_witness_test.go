package simulator

var witnessMutations = []mutation{
	{
		name: "unasked peer wipes without a digest", file: "core/witness/checks.go", tests: "UnaskedPeerGetsNoWipe",
		original: "return !hasDigest &&", replacement: "return false && !hasDigest &&",
	},
	{
		name: "foreign copy is wiped", file: "core/witness/checks.go", tests: "CopyThatRestoredWitnesses",
		original: "range reply.ForeignIndexes {", replacement: "range reply.ForeignIndexes[:0] {",
	},
	{
		name: "history of a label is ignored", file: "core/witness/foreign_copies.go", tests: "StartsAfterACompaction",
		original: "if state.GetTimeline().LacksCommand(origin.Command) {", replacement: "if false {",
	},
	{
		name: "merge waits for three voters", file: "core/witness/leadership.go", tests: "OnlySurvivors",
		original: "!isMerge ||", replacement: "true || !isMerge ||",
	},
	{
		name: "displaced wipe notice is not repeated", file: "core/witness/supervision.go", tests: "BulkWriteDisplaced",
		original: "ChecksAll: true", replacement: "ChecksAll: false",
	},
	{
		name: "replica accepted from a replaced bootstrap member", file: "core/witness/replica_requests.go", tests: "AbandonedRecovery",
		original: "case !isWitness && routePosition", replacement: "case false && !isWitness && routePosition",
	},
	{
		name: "stores never delayed for a reader", file: "core/witness/reads.go", tests: "HotKey",
		original: "if request.DelayStores {", replacement: "if false {",
	},
	{
		name: "restored leader aborts the store of an absent receiver", file: "core/witness/supervision.go", tests: "RestartedReceiverCommitsAStore",
		original: "return !isStore ||", replacement: "return true ||",
	},
	{
		name: "revoked peer deletes a log that its group needs", file: "core/standing/revocation.go", tests: "VoidRevocationLosesNoGroup",
		original: "route.Position >= known.Position && !route.HasPeer(caller.ID)", replacement: "route.Position >= known.Position",
	},
	{
		name: "responsive voter leaves before a silent one", file: "core/witness/removal.go", tests: "ReleaseBesideASilentWitness",
		original: "spareCount == 0 && removed.isResponsive", replacement: "false && removed.isResponsive",
	},
	{
		name: "learner votes before its handoffs", file: "core/witness/learner.go", tests: "LearnerVotesOnlyAfter",
		original: "(copyCount == 0 ||", replacement: "(true ||",
	},
}
