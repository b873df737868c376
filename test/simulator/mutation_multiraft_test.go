package simulator

var multiraftMutations = []mutation{
	{
		name: "sleeping witness is not awaited", file: "core/witness/bootstrap.go", tests: "SleepingWitnessSeeds",
		original: "AwaitWitnesses(request.AwaitedWitnesses)", replacement: "AwaitWitnesses(nil)",
	},
	{
		name: "last commit index never written", file: "core/multiraft/replica.go", tests: "CombinedRecoveryFaultSeeds",
		original: "r.machine.GetLastOutcome().GetIndex() > r.writtenCommit", replacement: "false",
	},
	{
		name: "four rebooted voters resume without the fifth", file: "core/multiraft/restart/decision.go", tests: "NeedTwoMonitors",
		original: "case len(retained.silentPeers) > 0:", replacement: "case len(retained.silentPeers) > poll.newest.CountVoters()/5:",
	},
	{
		name: "two of five voters may be silent", file: "core/multiraft/restart/silent_voters.go", tests: "WaitsBesideTwoSilentVoters",
		original: "route.CountVoters()-3", replacement: "route.CountVoters()-1",
	},
	{
		name: "voters are not fenced", file: "core/multiraft/restart/silent_voters.go", tests: "SilentLeaderCommitsNoEntry",
		original: "answer.Term >= check.fenceTerm", replacement: "true",
	},
	{
		name: "one monitor confirms the log", file: "core/multiraft/restart/silent_voters.go", tests: "NeedTwoMonitors",
		original: "answeringCount >= protocol.MonitorQuorum", replacement: "answeringCount >= 1",
	},
	{
		name: "monitor without a record confirms the log", file: "core/multiraft/restart/check.go", tests: "NeedTwoMonitors",
		original: "saved.Term != 0 && ", replacement: "",
	},
	{
		name: "position of a monitor ignored", file: "core/multiraft/restart/check.go", tests: "SilentVoterSeeds",
		original: "LogTail{saved.Term, saved.Command.Position.GetIndex()}", replacement: "LogTail{}",
	},
	{
		name: "monitor record before a gap restored", file: "core/multiraft/records.go", tests: "MonitorWithADamagedLog",
		original: "followsGap, monitorRecords = true, nil", replacement: "followsGap = true",
	},
	{
		name: "monitor record never written", file: "core/multiraft/monitor_records.go", tests: "RebootOfAllPeersResumes",
		original: "case !isStored(record):", replacement: "case true:",
	},
	{
		name: "restored leader replaces a monitor record", file: "core/multiraft/monitor_records.go", tests: "MonitorsStopAGroup",
		original: "case isSaved && saved.Commit != message.Replaced:", replacement: "case isSaved && false:",
	},
	{
		name: "only the named monitors are polled", file: "core/multiraft/poller.go", tests: "MonitorsThatASplitHasReplaced",
		original: "r.group, candidateCount, candidateCount,", replacement: "r.group, 0, 0*candidateCount,",
	},
	{
		name: "write reported after one monitor", file: "core/witness/monitors.go", tests: "ReportedOnlyOnceTwoMonitors",
		original: "savedCount >= min(len(named.Peers), protocol.MonitorQuorum)", replacement: "savedCount >= min(len(named.Peers), 1)",
	},
	{
		name: "record reported before the monitors", file: "core/witness/monitors.go", tests: "ReportedOnlyOnceTwoMonitors",
		original: "case *protocol.GetRecord, *protocol.ListRecords:", replacement: "case *protocol.ListRecords:",
	},
	{
		name: "replaced monitor is never told", file: "core/witness/monitors.go", tests: "ReplacedMonitorsLearn",
		original: "return isTimeDue\n", replacement: "return false\n",
	},
	{
		name: "voter of a lost history keeps answering", file: "core/multiraft/trust.go", tests: "WhoseCommittedEntriesTheGroupHasLost",
		original: "if reported.Index <= r.commit &&", replacement: "if false &&",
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
		original: "r.mayLackEntries() || ", replacement: "",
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
		name: "no restart check", file: "core/multiraft/poller.go", tests: "RolledBack",
		original: "p.scheduleRound(0)", replacement: "p.replica.startRaft()",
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
		name: "vote not suppressed after restart", file: "core/multiraft/trust.go", tests: "VoteInFlight",
		original: "r.suppressVote(decision.SuppressedTerm)", replacement: "",
	},
	{
		name: "required log tail includes a learner that cannot campaign", file: "core/multiraft/restart/decision.go", tests: "UnawarePromotedLearner",
		original: "if !isUnawareOfPromotion(answer) {", replacement: "if true {",
	},
	{
		name: "required log tail never lowered", file: "core/multiraft/restart/decision.go", tests: "FloorFalls",
		original: " || required.IsBehind(check.requiredLogTail)", replacement: "",
	},
	{
		name: "majority admits a rebooted replica", file: "core/multiraft/restart/decision.go", tests: "RestoredWitnessWaits",
		original: "case len(retained.silentPeers) > 0:", replacement: "case !retained.hasMajority:",
	},
	{
		name: "required log tail forgets a silent voter", file: "core/multiraft/restart/decision.go", tests: "FloorOutlasts",
		original: "required = retained.freshest", replacement: "required = retained.freshest\nif facts.Phase == PhaseRunning && current.hasMajority {\nrequired = current.freshest\n}",
	},
	{
		name: "volatile watermark below the required log tail", file: "core/multiraft/trust.go", tests: "FloorOutlasts",
		original: "if r.check.IsTrusted() && !r.isDeleted {", replacement: "if r.node != nil {",
	},
	{
		name: "volatile watermark ignored", file: "core/multiraft/trust.go", tests: "RestoreWithoutReboot",
		original: "case mark.Sequence > r.sequence:", replacement: "case false:",
	},
	{
		name: "removed witness deletes its replica at once", file: "core/multiraft/replica.go", tests: "RemovedWitness",
		original:    "r.node.ApplyConfChange(applied.change)",
		replacement: "r.node.ApplyConfChange(applied.change)\nif _, isMember := r.getGroupConfig().FindReplica(r.id); !isMember { r.host.reactor.Defer(func() { r.host.deleteReplica(r) }) }",
	},
	{
		name: "recovery applies uncommitted entries", file: "core/multiraft/superseded.go", tests: "DeposedLeaderIgnores",
		original: "applyThrough(r.commit)", replacement: "applyThrough(r.getTail().Index)",
	},
	{
		name: "unapplied delete ignored", file: "core/multiraft/superseded.go", tests: "SurvivorHasNotApplied",
		original: "commands = append(commands, getCommand(entry))", replacement: "_ = entry",
	},
	{
		name: "replica of a damaged log votes", file: "core/multiraft/trust.go", tests: "DamagedLogs",
		original: `replica.disqualifyReplica("the witness log is damaged")`, replacement: "_ = replica",
	},
	{
		name: "failed append blocks the last checkpoint", file: "core/multiraft/log_writer.go", tests: "FullDisk",
		original: "if !w.needsCheckpoint {", replacement: "if true {",
	},
}
