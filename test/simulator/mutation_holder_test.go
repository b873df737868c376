package simulator

var holderMutations = []mutation{
	{
		name: "refused copy has its Commit as its origin", file: "core/holder/receive.go", tests: "CancelledCopyOfAPartlyCommittedStore",
		original: "b.setRefusedObjects(incoming.listRefusedObjects(outcome))", replacement: "",
	},
	{
		name: "refused copy has its Commit as its origin in a check", file: "core/witness/foreign_copies.go", tests: "CancelledCopyOfAPartlyCommittedStore",
		original: "min(len(origin.RefusedObjects), protocol.MaxBatchCount)", replacement: "0",
	},
	{
		name: "committed copy beside a refused one loses its origin", file: "protocol/queries.go", tests: "CancelledCopyOfAPartlyCommittedStore", unitPackage: "core/ledger",
		original: "slices.Contains(o.RefusedObjects, ref.Object)", replacement: "slices.Contains(o.RefusedObjects, ref.Object) || len(o.RefusedObjects) > 0",
	},
	{
		name: "leader gives the receiver the code of another object", file: "core/witness/foreign_copies.go", tests: "CancelledCopyOfAPartlyCommittedStore",
		original: "append(codeIndexes, indexByObject[label.Object])", replacement: "append(codeIndexes, 0*indexByObject[label.Object])",
	},
	{
		name: "check omits the digests", file: "core/holder/reconcile.go", tests: "EqualVersionSeeds",
		original: "if r.hasInheritedVersion(g, copies) {", replacement: "if false {",
	},
	{
		name: "answer to a check without digests wipes", file: "core/holder/reconcile.go", tests: "EqualVersionSeeds",
		original: "lacksDigests := !hasDigests", replacement: "lacksDigests := false && !hasDigests",
	},
	{
		name: "receiver trusts the labels of a store", file: "core/holder/receive.go", tests: "DiffersFromItsPrepareStore",
		original: "r.runLeaderChecks(incoming, header.Labels,", replacement: "r.runLeaderChecks(incoming, nil,",
	},
	{
		name: "recovery finds the copy of an unprepared stream", file: "core/holder/receive.go", tests: "UnpreparedStreamSeeds",
		original: "incoming.isChecking = true", replacement: "if storeLabels != nil { return }\nincoming.isChecking = true",
	},
	{
		name: "damage of a kept copy is not reported", file: "core/holder/copy_actions.go", tests: "DamagedKeptCopy",
		original: "held.condition < conditionReported", replacement: "false",
	},
	{
		name: "listing precedes the write of keys", file: "core/holder/receive.go", tests: "KeysThatAreBeingWritten",
		original: "return b.arrival.phase == arrivalWritingKeys &&", replacement: "return false &&",
	},
	{
		name: "receiver ignores the fence", file: "core/holder/receive.go", tests: "StartsAfterARecovery",
		original: "actual < fence {", replacement: "actual < fence && false {",
	},
	{
		name: "connections to witnesses expire", file: "core/holder/witness_links.go", tests: "HolderStaysConnected",
		original: "s.router.RetainMajority(g.id)", replacement: "",
	},
	{
		name: "commit before fsync", file: "core/holder/receive.go",
		original:    "incoming.stream.WriteKeys(incoming.history, func(err error) {",
		replacement: "incoming.stream.WriteKeys(incoming.history, func(error) {})\nfunc(proceed func(error)) { proceed(nil) }(func(err error) {",
	},
	{
		name: "receiver wipes on commit timeout", file: "core/holder/receive.go", tests: "CommitTimesOut",
		original:    "b.arrival.phase = arrivalFinished",
		replacement: "b.arrival.phase = arrivalFinished\nif protocol.GetCode(err) == protocol.CodeNoMajority { r.scheduler.sender.reconciler.wipeCopies(incoming.group, slices.Clone(b.copies)) }",
	},
	{
		name: "sender wipes without a copy status", file: "core/holder/handoff.go",
		original:    "outgoing.hasSucceeded = true",
		replacement: "outgoing.hasSucceeded = true\ns.reconciler.wipeCopies(outgoing.group.id, outgoing.copies)",
	},
	{
		name: "wipe on unknown", file: "core/holder/copy_actions.go", tests: "RecoveryWithoutSurvivor",
		original: "case retention.ActionWipe:", replacement: "case retention.ActionWipe, retention.ActionWait:",
	},
	{
		name: "second stream replaces a finished copy", file: "core/holder/receive.go", tests: "RepeatedStream",
		original: " || r.inventory.findBatch(id, transfer) != nil", replacement: "",
	},
	{
		name: "announcement is ignored", file: "core/holder/announcements.go", tests: "ConfirmationOverlaps",
		original: "if len(tagged) == 0 {", replacement: "if len(tagged) >= 0 {",
	},
	{
		name: "no reconciliation after restart", file: "core/holder/holder.go",
		original: "h.Reconciler.requestCheck(restored, 0)", replacement: "_ = restored",
	},
	{
		name: "undecided copies fill every check", file: "core/holder/reconcile.go", tests: "UndecidedCopies",
		original: "cmp.Compare(left.check.dueAt, right.check.dueAt)", replacement: "cmp.Compare(0, 0)",
	},
	{
		name: "copy adopted during its wipe", file: "core/holder/reconcile.go", tests: "WipeHasBegun",
		original: "return getRefs(listCopies(batches, (*heldCopy).isObsolete))", replacement: "return nil",
	},
	{
		name: "listing sets no fence", file: "core/holder/reconcile.go", tests: "LateCopyStatus",
		original: "r.table.Routes.MergeGroupConfig(route)", replacement: "",
	},
	{
		name: "damage not reported after an adoption", file: "core/holder/reconcile.go", tests: "AdoptedCorruptCopy",
		original: "held.condition = min(held.condition, conditionDamaged)", replacement: "",
	},
	{
		name: "absent copy awaits its adoption", file: "core/holder/copy_actions.go", tests: "UnrecoveredLostCopy",
		original: "r.inventory.removeCopies(next.unrecoverable)", replacement: "",
	},
	{
		name: "damaged copies never read again", file: "core/holder/scrubber.go", tests: "TransientReadError",
		original: "s.scheduleReread()", replacement: "",
	},
	{
		name: "rejected copy counts as damaged without a second read", file: "core/holder/scrubber.go", tests: "BadMemory",
		original: "s.applyReread(copies, readable)", replacement: "s.applyReread(copies, nil)",
	},
	{
		name: "damaging disk keeps accepting", file: "core/holder/disk_health.go", tests: "CorruptingDisk",
		original: "return r.FaultCount > 0 || ", replacement: "return ",
	},
	{
		name: "peer that has lost copies keeps accepting", file: "core/holder/lost_copies.go", tests: "PeerThatLostCopies",
		original: "return !f.isCleared &&", replacement: "return false &&",
	},
	{
		name: "restored witnesses disable a running holder", file: "core/holder/lost_copies.go", tests: "CauseNoDiskFault",
		original: "(!hasReceived || transfer < first)", replacement: "(!hasReceived || transfer < first || true)",
	},
	{
		name: "stopped group retains no unlabelled bytes", file: "core/holder/space_guard.go", tests: "StaleLabelPageStayWhile",
		original: " && !g.store.MayLackGroupLabels(id)", replacement: "",
	},
	{
		name: "stopped group retains the bytes of every peer", file: "core/holder/space_guard.go", tests: "SafeBesideAnUnavailableGroup",
		original: "isExcluded := trustsGroupIndex", replacement: "isExcluded := false && trustsGroupIndex",
	},
	{
		name: "failed wipe repeated without a new copy status", file: "core/holder/copy_actions.go", tests: "FailedWipe",
		original: "r.reopenCopies(copies)", replacement: "r.reactor.RunAfter(recheckInterval, func() { r.wipeCopies(id, copies) })",
	},
	{
		name: "ineligible receiver keeps receiving", file: "core/holder/receive.go", tests: "ReceiverInDanger",
		original: "if incoming.isArriving() && r.checkIncoming(", replacement: "if false && r.checkIncoming(",
	},
	{
		name: "sender aborts before a partial commit", file: "core/holder/handoff.go", tests: "InterruptedStream",
		original: "abortAt += s.reactor.ScaleTimeout(partialCommitTimeout)", replacement: "",
	},
	{
		name: "read server does not report a damaged copy", file: "core/holder/read_server.go", tests: "ReadOfADamagedCopy",
		original: "s.scrubber.ReportDamage(code, confirmed.location.Copy)", replacement: "",
	},
	{
		name: "order confirmed before it is saved", file: "core/node/requests.go", tests: "OrderIsDurable",
		original: "request.Caller.Role != protocol.RoleAdministrator", replacement: "true",
	},
	{
		name: "receiver aborts a pending store", file: "core/holder/copy_actions.go", tests: "RestartedReceiverCommitsAStore",
		original: "if !b.isCommittableStore() ||", replacement: "if true ||",
	},
	{
		name: "receiver commits a store without a read-back", file: "core/holder/copy_actions.go", tests: "RestartedReceiverCommitsNoCorrupt",
		original: "if len(r.scrubber.selectVerifiedCopies(intact)) == len(intact) {", replacement: "if true {",
	},
	{
		name: "receiver reports failure of a store that it will commit", file: "core/holder/receive.go", tests: "RestartedReceiverCommitsAStore",
		original: "stored != nil &&", replacement: "false && stored != nil &&",
	},
	{
		name: "source sends the sealed bytes of a member", file: "core/holder/read_server.go", tests: "LongStripeFollows",
		original: "Key: confirmed.key, ", replacement: "",
	},
	{
		name: "source ignores the recorded holder", file: "core/holder/column_server.go", tests: "LongStripeFollows",
		original: "protocol.Location{Holder: grant.Holder,", replacement: "protocol.Location{Holder: s.reactor.Self,",
	},
	{
		name: "encoder ignores a redirect", file: "core/holder/derivation.go", tests: "LongStripeFollows",
		original: "shard.Holder, shard.penalty = column.Holder,", replacement: "_, shard.penalty = column.Holder,",
	},
	{
		name: "encoder reads a wrong source again", file: "core/holder/derivation.go", tests: "OutlastsBadSources",
		original: "job.sources[wrongIndex].resultPenalty = maxPenalty", replacement: "",
	},
	{
		name: "encoder changes a source within a stripe", file: "core/holder/derivation_sources.go", tests: "LongStripeStartsAgain",
		original: "j.sources, j.offset = j.chooseSources(), 0", replacement: "j.sources = j.chooseSources()",
	},
	{
		name: "awaited fill decodes no member", file: "core/holder/derivation_sources.go", unitPackage: "core/holder", tests: "SpreadsItsSourcesButDecodesAMember",
		original: "func(shard *sourceShard) bool { return !shard.Label.Object.IsParity() }", replacement: "func(*sourceShard) bool { return true }",
	},
	{
		name: "encoder prefers members to parity", file: "core/holder/derivation_sources.go", unitPackage: "core/holder", tests: "TestChoiceOfSources",
		original: "cmp.Compare(rightID.GetRotationKind(), leftID.GetRotationKind())", replacement: "cmp.Compare(leftID.GetRotationKind(), rightID.GetRotationKind())",
	},
	{
		name: "fill continues after wrong parity", file: "core/holder/derivation_sources.go", unitPackage: "core/holder", tests: "OnlyARebuildContinuesAfterWrongParity",
		original: "IsParity() && rebuildsDocument {", replacement: "IsParity() || rebuildsDocument {",
	},
	{
		name: "repeated hint replaces the outputs", file: "core/holder/derivation_admission.go", tests: "RepeatedHint",
		original: "if r.hasReceived(start.Group, start.Transfer) {", replacement: "if false {",
	},
	{
		name: "encoder takes work from any peer", file: "core/holder/derivation_admission.go", tests: "AcceptsWorkOnlyFromAWitness",
		original: "isFromWitness && len(start.Work.Jobs) > 0", replacement: "len(start.Work.Jobs) > 0",
	},
	{
		name: "rows of a lease leave at once", file: "core/holder/derivation_admission.go", tests: "ShareTheirHandoffs",
		original: "isFromWitness && start.DispersalDelay > 0", replacement: "false",
	},
	{
		name: "interrupted encoder keeps reading", file: "core/holder/derivation.go", tests: "EncoderInDanger",
		original: "d.isInterrupted = true", replacement: "",
	},
	{
		name: "encoder waits for a slow source without a limit", file: "core/holder/derivation.go", tests: "AbandonsASlowSource",
		original: "RunAfter(fetchTimeout, request.cancel)", replacement: "RunAfter(fetchTimeout, func() {})",
	},
}
