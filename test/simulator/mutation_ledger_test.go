package simulator

var ledgerMutations = []mutation{
	{
		name: "newer label makes a version obsolete", file: "core/ledger/verdicts.go", tests: "CombinedRecoveryFaultSeeds",
		original: "kept = append(kept, best)", replacement: "",
	},
	{
		name: "skipped number discards the survivor's outcomes", file: "core/ledger/recovery.go", tests: "SkipsANumber",
		original: "if l.applied != 0 && ", replacement: "if replaced = route.Position.GetGeneration() - 1; l.applied != 0 && ",
	},
	{
		name: "compaction ends a foreign verdict", file: "core/ledger/ledger.go", tests: "ForeignCopyOutlasts",
		original: "l.addForeignTransfers(command.ForeignTransfers)", replacement: "",
	},
	{
		name: "recovery ignores a failed precondition", file: "core/ledger/unconfirmed.go", tests: "InterruptedRecoverySeeds",
		original: "return code == protocol.CodePreconditionFailed || code == protocol.CodeDenied", replacement: "return code == protocol.CodeInternal",
	},
	{
		name: "recovery forgets requests", file: "core/ledger/recovery.go", tests: "InterruptedRecoverySeeds",
		original: "l.outcomes.horizon, l.keys.horizon = route.Position, route.Position", replacement: "l.outcomes = outcomeWindow{horizon: route.Position}",
	},
	{
		name: "ledger under a new replica ID is dropped", file: "core/ledger/merge.go", tests: "InterruptedRecoverySeeds",
		original: "s.isAwaited(page.Witness) || s.isExtended &&", replacement: "slices.Contains(s.awaitedWitnesses, page.Witness) || false &&",
	},
	{
		name: "ledger of an unknown witness is dropped", file: "core/ledger/merge.go", tests: "NoPeerKnows",
		original: "s.isExtended && s.isClosed", replacement: "false",
	},
	{
		name: "diverged histories are not compared", file: "core/ledger/merge.go", tests: "DivergedHistorySeeds",
		original: "l.compareGenerations(page.Histories)", replacement: "_ = page.Histories", ignoresHistoryIDs: true,
	},
	{
		name: "copy is wiped before the other history is merged", file: "core/ledger/merge.go", tests: "DivergedHistorySeeds",
		original: "return l.IsAwaitingWitness() &&", replacement: "return false &&", ignoresHistoryIDs: true,
	},
	{
		name: "unconfirmed delete wipes", file: "core/ledger/recovery.go", tests: "TruncatedDelete",
		original: "raiseTombstone(id, 0, ", replacement: "raiseTombstone(id, minVersion, ",
	},
	{
		name: "overwrite keeps the inherited versions", file: "core/ledger/recovery.go", tests: "TestRecoverySeeds",
		original: "delete(l.recovery.kept, id)", replacement: "",
	},
	{
		name: "merge restores what a fresher survivor saw end", file: "core/ledger/verdicts.go", tests: "MergeOfAnOutdatedWitness",
		original: "best.Verdict = max(best.Verdict, s.", replacement: "best.Verdict = max(0, s.",
	},
	{
		name: "wipe of a pending copy", file: "core/ledger/queries.go",
		original: "return protocol.CopyStatusPending", replacement: "return protocol.CopyStatusObsolete",
	},
	{
		name: "quorum read ignores an unapplied commit", file: "core/ledger/conflicts.go", tests: "NoFollowerHasApplied",
		original: "return slices.Contains(pending.Objects, id)", replacement: "return false",
	},
	{
		name: "delete does not cancel a handoff", file: "core/ledger/writes.go", tests: "ResurrectDeletedObject",
		original: "l.releaseCopy(target)\n\t\t\tl.cancelOlderStores(target)", replacement: "l.cancelOlderStores(target)",
	},
	{
		name: "store does not cancel a handoff", file: "core/ledger/ledger.go", tests: "UndoOverwrite",
		original: "l.cancelHandoff(target)", replacement: "",
	},
	{
		name: "former holder may prepare", file: "core/ledger/objects.go",
		original: " && current.Label.Transfer == ref.Transfer && l.getHolder(current) == holder", replacement: "",
	},
	{
		name: "no deduplication of writes", file: "core/ledger/outcomes.go", tests: "DelayedDuplicateDelete",
		original: "recorded != nil {", replacement: "recorded != nil && false {",
	},
	{
		name: "precondition not checked at commit", file: "core/ledger/writes.go",
		original: "target, item.Precondition); code != protocol.CodeOK {", replacement: "target, item.Precondition); code == protocol.CodeInternal {",
	},
	{
		name: "recovery treats unknown copies as obsolete", file: "core/ledger/queries.go", tests: "Recovery",
		original: "return l.getUnrecognizedStatus(ref, current)", replacement: "return protocol.CopyStatusObsolete",
	},
	{
		name: "spare copy of a damaged record wiped", file: "core/ledger/rescue.go", tests: "SpareCopy",
		original: "damage == protocol.CodeOK && ", replacement: "",
	},
	{
		name: "spare copy of an unverified adoption wiped", file: "core/ledger/rescue.go", tests: "SpareCopy",
		original: " && !l.isInherited(protocol.Position(transfer))", replacement: "",
	},
	{
		name: "rescue from an overwritten version", file: "core/ledger/rescue.go", tests: "OverwrittenCopy",
		original: " && ref.Version == current.Label.Version", replacement: "",
	},
	{
		name: "command of an earlier recovery accepted", file: "core/ledger/recovery.go", tests: "EarlierRecovery",
		original: "case expected != actual:", replacement: "case false:",
	},
	{
		name: "command without a generation accepted", file: "core/ledger/recovery.go", tests: "EarlierRecovery",
		original: "case expected == 0:", replacement: "case expected == 0:\nreturn nil\ncase false:",
	},
	{
		name: "group opens before every peer was asked", file: "core/ledger/recovery.go", tests: "RefusesUntilEachPeer",
		original: "progressState{isClosed: true}", replacement: "progressState{}",
	},
	{
		name: "outcomes after a pending transfer forgotten", file: "core/ledger/recovery.go", tests: "FollowsAPendingTransfer",
		original: "state.addHorizons(l.lastStore)", replacement: "",
	},
	{
		name: "survivor trusted across a skipped generation", file: "core/ledger/recovery.go", tests: "SkippedGeneration",
		original: "if l.applied != 0 && ", replacement: "if false && ",
	},
	{
		name: "unapplied store hides its delete", file: "core/ledger/unconfirmed.go", tests: "UnappliedStore",
		original: "index = max(index, since.GetIndex())", replacement: "",
	},
	{
		name: "depositor has the rights of a writer", file: "core/ledger/deposits.go", tests: "Depositor",
		original: "role != protocol.RoleDepositor", replacement: "true",
	},
}
