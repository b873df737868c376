package simulator

var multiraftMutations = []mutation{
	{
		name: "sleeping witness is not awaited", file: "core/multiraft/bootstrap.go", tests: "SleepingWitnessSeeds",
		original: "AwaitWitnesses(request.AwaitedWitnesses)", replacement: "AwaitWitnesses(nil)",
	},
	{
		name: "last commit index never written", file: "core/multiraft/replica.go", tests: "CombinedRecoveryFaultSeeds",
		original: "r.ledger.GetLastOutcome().GetIndex() > r.writtenCommit", replacement: "false",
	},
	{
		name: "four rebooted voters resume without the fifth", file: "core/multiraft/restart.go", tests: "WaitForOneLateWitnessOfFive",
		original: "case len(tally.silentPeers) > 0,", replacement: "case len(tally.silentPeers) > round.newest.CountVoters()/5,",
	},
	{
		name: "foreign copy stops no group", file: "core/multiraft/foreign_copies.go", tests: "CopyThatRestoredWitnesses",
		original: "|| l.reactor.GetNow() >= r.rollbackEvidenceDeadline", replacement: "|| true",
	},
	{
		name: "any peer can stop a running group", file: "core/multiraft/foreign_copies.go", tests: "ClaimOfAForeignCopy",
		original: " || l.reactor.GetNow() >= r.rollbackEvidenceDeadline", replacement: "",
	},
	{
		name: "quorum read counts a rolled-back replica", file: "core/multiraft/unapplied.go", tests: "RolledBackReplicaDoesNotConfirm",
		original: "tail.isBehind(r.floor) || ", replacement: "",
	},
	{
		name: "read without ReadIndex", file: "core/multiraft/read_index.go", tests: "DeposedLeaderDoesNot",
		original: "if l.reads.count == maxWaitingReadCount {", replacement: "if true { done(nil); return }\nif false {",
	},
	{
		name: "acknowledgement before fsync", file: "core/multiraft/replica.go",
		original: "r.submitWrite(write, message.GetResponses())", replacement: "r.submitWrite(write, nil)\nr.deliverResponses(message.GetResponses())",
	},
	{
		name: "no restart check", file: "core/multiraft/restart.go", tests: "RolledBack",
		original: "r.schedulePoll(0)", replacement: "r.startRaft()",
	},
	{
		name: "watermarks ignored", file: "core/multiraft/watermarks.go", tests: "RolledBack|AcrossRollback",
		original: "mark).Sequence > r.durableSequence", replacement: "mark).Sequence > r.durableSequence && false",
	},
	{
		name: "chunks of two snapshots combined", file: "core/multiraft/snapshot_sender.go", tests: "DelayedChunk",
		original: "encodingID: l.reactor.Random.Uint64()", replacement: "encodingID: l.replica.getAppliedIndex()",
	},
	{
		name: "boots of a watermark ignored", file: "core/multiraft/watermarks.go", tests: "WriteCountHasCaughtUp",
		original: "case known.Boot != mark.Boot &&", replacement: "case false &&",
	},
	{
		name: "vote not forfeited after restart", file: "core/multiraft/restart.go", tests: "VoteInFlight",
		original: "r.forfeitVote(max(round.highestTerm, r.highestPolledTerm))", replacement: "",
	},
	{
		name: "floor includes a learner that cannot campaign", file: "core/multiraft/restart.go", tests: "UnawarePromotedLearner",
		original: "!ownView.IsLearner", replacement: "(!ownView.IsLearner || true)",
	},
	{
		name: "floor never lowered", file: "core/multiraft/restart.go", tests: "FloorFalls",
		original: "r.isCheckingRestart() || floor.isBehind(r.floor)", replacement: "r.isCheckingRestart()",
	},
	{
		name: "majority admits a rebooted replica", file: "core/multiraft/restart.go", tests: "RestoredWitnessWaits",
		original: "case len(tally.silentPeers) > 0,", replacement: "case !tally.hasMajority,",
	},
	{
		name: "floor forgets a silent voter", file: "core/multiraft/restart.go", tests: "FloorOutlasts",
		original: "floor := tally.freshest", replacement: "floor := tally.freshest\nif r.node != nil && current.hasMajority {\nfloor = current.freshest\n}",
	},
	{
		name: "volatile watermark below the floor", file: "core/multiraft/trust.go", tests: "FloorOutlasts",
		original: "if r.isTrusted && !r.isDeleted {", replacement: "if r.node != nil {",
	},
	{
		name: "volatile watermark ignored", file: "core/multiraft/trust.go", tests: "RestoreWithoutReboot",
		original: "case mark.Sequence > r.sequence:", replacement: "case false:",
	},
	{
		name: "removed witness deletes its replica at once", file: "core/multiraft/replica.go", tests: "RemovedWitness",
		original:    "r.node.ApplyConfChange(applied.change)",
		replacement: "r.node.ApplyConfChange(applied.change)\nif _, isMember := r.getRoute().FindReplica(r.id); !isMember { r.host.reactor.Defer(func() { r.host.deleteReplica(r) }) }",
	},
	{
		name: "recovery applies uncommitted entries", file: "core/multiraft/superseded.go", tests: "DeposedLeaderIgnores",
		original: "applyThrough(r.commit)", replacement: "applyThrough(r.getTail().index)",
	},
	{
		name: "unapplied delete ignored", file: "core/multiraft/superseded.go", tests: "SurvivorHasNotApplied",
		original: "log.Entries = append(log.Entries, decoded)", replacement: "_ = decoded",
	},
	{
		name: "replica of a damaged log votes", file: "core/multiraft/restart.go", tests: "DamagedLogs",
		original: `replica.disqualifyReplica("the witness log is damaged")`, replacement: "_ = replica",
	},
	{
		name: "failed append blocks the last checkpoint", file: "core/multiraft/log_writer.go", tests: "FullDisk",
		original: "if !w.needsCheckpoint {", replacement: "if true {",
	},
}
