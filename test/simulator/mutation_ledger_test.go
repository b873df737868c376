package simulator

var ledgerMutations = []mutation{
	{
		name: "newer label makes a version obsolete", file: "core/ledger/recoverystate/decision.go", tests: "CombinedRecoveryFaultSeeds",
		original: "quarantined = append(quarantined, best)", replacement: "",
	},
	{
		name: "skipped number discards the survivor's outcomes", file: "core/ledger/generations.go", tests: "SkipsANumber",
		original: "l.recovery.BeginRecovery(replaced,", replacement: "l.recovery.BeginRecovery(route.Position.GetGeneration()-1,",
	},
	{
		name: "compaction ends a foreign verdict", file: "core/ledger/commands.go", tests: "ForeignCopyOutlasts",
		original: "l.timeline.AddDivergentTransfers(command.ForeignTransfers)", replacement: "",
	},
	{
		name: "recovery ignores a failed precondition", file: "core/ledger/unconfirmed.go", tests: "InterruptedRecoverySeeds",
		original: "return code == protocol.CodePreconditionFailed || code == protocol.CodeDenied", replacement: "return code == protocol.CodeInternal",
	},
	{
		name: "recovery forgets requests", file: "core/ledger/outcomes/inheritance.go", tests: "InterruptedRecoverySeeds",
		original: "w.horizon = nextStart", replacement: "*w = Window{horizon: nextStart}",
	},
	{
		name: "ledger under a new replica ID is dropped", file: "core/ledger/recoverystate/merge.go", tests: "InterruptedRecoverySeeds",
		original: "s.isAwaited(page.Witness) || s.versions.metadata.isExtended &&", replacement: "slices.Contains(s.merge.awaitedWitnesses, page.Witness) || false &&",
	},
	{
		name: "ledger of an unknown witness is dropped", file: "core/ledger/recoverystate/merge.go", tests: "NoPeerKnows",
		original: "s.versions.metadata.isExtended && s.progress.isClosed", replacement: "false",
	},
	{
		name: "diverged histories are not compared", file: "core/ledger/recoverystate/merge.go", tests: "DivergedHistorySeeds",
		original: "s.versions.compareGenerations(page.Histories)", replacement: "_ = page.Histories", ignoresTimelineIDs: true,
	},
	{
		name: "copy is wiped before the other history is merged", file: "core/ledger/recoverystate/fork_awaited.go", tests: "UntilTheOtherSurvivorHasMerged",
		original: "return s.IsAwaitingWitness() &&", replacement: "return false &&",
	},
	{
		name: "unconfirmed delete wipes", file: "core/ledger/recoverystate/versions.go", tests: "TruncatedDelete",
		original: "raiseTombstone(id, 0, ", replacement: "raiseTombstone(id, minVersion, ",
	},
	{
		name: "overwrite keeps the inherited versions", file: "core/ledger/recoverystate/versions.go", tests: "TestRecoverySeeds",
		original: "protocol.VersionLimits{})\n\tdelete(t.quarantined, id)", replacement: "protocol.VersionLimits{})",
	},
	{
		name: "merge restores what a fresher survivor saw end", file: "core/ledger/recoverystate/decision.go", tests: "MergeOfAnOutdatedWitness",
		original: "best.Verdict = max(best.Verdict, s.", replacement: "best.Verdict = max(0, s.",
	},
	{
		name: "wipe of a pending copy", file: "core/ledger/queries.go",
		original: "return protocol.CopyStatusPending", replacement: "return protocol.CopyStatusObsolete",
	},
	{
		name: "quorum read ignores an unapplied commit", file: "core/ledger/commands.go", tests: "NoFollowerHasApplied",
		original: "return slices.Contains(pending.Objects, id)", replacement: "return false",
	},
	{
		name: "delete does not cancel a handoff", file: "core/ledger/writes.go", tests: "ResurrectDeletedObject",
		original: "l.uploads.ReleaseChunks(target)\n\t\tl.releaseCopy(target)", replacement: "l.uploads.ReleaseChunks(target)",
	},
	{
		name: "store does not cancel a handoff", file: "core/ledger/wipes.go", tests: "UndoOverwrite",
		original: "l.transfers.CancelHandoff(target)", replacement: "",
	},
	{
		name: "former holder may prepare", file: "core/ledger/handoffs.go",
		original: " && current.Label.Transfer == ref.Transfer && l.records.GetHolder(current) == holder", replacement: "",
	},
	{
		name: "no deduplication of writes", file: "core/ledger/outcomes/window.go", tests: "DelayedDuplicateDelete",
		original: "recorded != nil {", replacement: "recorded != nil && false {",
	},
	{
		name: "precondition not checked at commit", file: "core/ledger/writes.go",
		original: "cmp.Or(l.collections.CheckItem(item, target), l.uploads.CheckItem(pending.Sender, item, target))", replacement: "cmp.Or(protocol.CodeOK)",
	},
	{
		name: "recovery treats unknown copies as obsolete", file: "core/ledger/queries.go", tests: "Recovery",
		original: "return l.recovery.AdjustCopyStatus(ref, current, status)", replacement: "return protocol.CopyStatusObsolete + 0*status",
	},
	{
		name: "spare copy of a damaged record wiped", file: "core/ledger/handoffs.go", tests: "SpareCopy",
		original: "current.Damage != protocol.CodeOK || ", replacement: "",
	},
	{
		name: "spare copy of an unverified adoption wiped", file: "core/ledger/recoverystate/normal_path.go", tests: "SpareCopy",
		original: "isInherited(s.ledger, label.Transfer) || ", replacement: "",
	},
	{
		name: "rescue from an overwritten version", file: "core/ledger/handoffs.go", tests: "OverwrittenCopy",
		original: " && ref.Version == current.Label.Version", replacement: "",
	},
	{
		name: "command of an earlier recovery accepted", file: "core/ledger/recoverystate/commands.go", tests: "EarlierRecovery",
		original: "case expected != actual:", replacement: "case false:",
	},
	{
		name: "command without a generation accepted", file: "core/ledger/recoverystate/commands.go", tests: "EarlierRecovery",
		original: "case expected == 0:", replacement: "case expected == 0:\nreturn nil\ncase false:",
	},
	{
		name: "group opens before every peer was asked", file: "core/ledger/recoverystate/state.go", tests: "RefusesUntilEachPeer",
		original: "progress{isClosed: true}", replacement: "progress{}",
	},
	{
		name: "outcomes after a pending transfer forgotten", file: "core/ledger/recoverystate/state.go", tests: "FollowsAPendingTransfer",
		original: "s.versions.metadata.addHorizons(lastStore)", replacement: "",
	},
	{
		name: "survivor trusted across a skipped generation", file: "core/ledger/recoverystate/state.go", tests: "SkippedGeneration",
		original: "; hasMissedGeneration {", replacement: "; hasMissedGeneration && false {",
	},
	{
		name: "unapplied store hides its delete", file: "core/ledger/unconfirmed.go", tests: "UnappliedStore",
		original: "index = max(index, since.GetIndex())", replacement: "",
	},
	{
		name: "depositor has the rights of a writer", file: "core/ledger/writes.go", tests: "Depositor",
		original: "role != protocol.RoleDepositor", replacement: "true",
	},
}
