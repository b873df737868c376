package simulator

var witnessMutations = []mutation{
	{
		name: "foreign copy is wiped", file: "core/retention/retention.go", tests: "CopyThatRestoredWitnesses",
		original: "case facts.IsDivergent && !facts.HasSuccessor:", replacement: "case false:",
	},
	{
		name: "history of a label is ignored", file: "core/witness/foreign_copies.go", tests: "StartsAfterACompaction",
		original: "case state.GetTimeline().LacksCommand(origin.Command):", replacement: "case false:",
	},
	{
		name: "copy of an aborted handoff is wiped without proof", file: "core/retention/retention.go", tests: "RestoreDuringAHandoff",
		original: "facts.FollowsListedCopy &&", replacement: "false &&",
	},
	{
		name: "copy of an aborted handoff waits for its sender", file: "core/witness/spares.go", tests: "BecomesSafeBesideAnAbsentSender",
		original: "if request.IsRescue {", replacement: "if false {",
	},
	{
		name: "peer admits its own rescue", file: "core/witness/spares.go", tests: "CannotAdmitItsOwnRescue",
		original: "request.AbortedIndexes = nil", replacement: "",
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
	{
		name: "stopping peer exits before its successors vote", file: "core/node/node.go", tests: "ThirdOfThePeersStops",
		original: "&& !n.Witness.AwaitsSuccessor()", replacement: "",
	},
	{
		name: "successor of a stopping peer has no limit", file: "core/witness/recruitment.go", tests: "GeneralShutdown",
		original: "if replaced.isStopping() {", replacement: "if false {",
	},
	{
		name: "lost store is not disputed", file: "core/witness/foreign_copies.go", tests: "LateHolderReports",
		original: "if isPeer && !isRevoked &&", replacement: "if false &&",
	},
	{
		name: "disputed name accepts an unconditional store", file: "core/ledger/writes.go", tests: "DisputedNameAcceptsNoStore",
		original: "case l.isDisputed(id, current):", replacement: "case l.isDisputed(id, current) && precondition.Condition != protocol.ConditionNone:",
	},
	{
		name: "dispute is not in the snapshot", file: "core/ledger/snapshot.go", tests: "DisputeOutlasts",
		original: "snapshot.Disputes = l.disputes", replacement: "",
	},
	{
		name: "dispute refuses a recorded object", file: "core/ledger/queries.go", tests: "InventedDispute",
		original: "return current == nil && l.disputes", replacement: "return l.disputes",
	},
	{
		name: "copy without a key waits for proof of another", file: "core/retention/retention.go", tests: "FailedToWriteItsKeys",
		original: " && !facts.HasFailedWrite", replacement: "",
	},
}
