package simulator

var holderMutations = []mutation{
	{
		name: "check omits the digests", file: "core/holder/reconcile.go", tests: "EqualVersionSeeds",
		original: "if h.hasInheritedVersion(g, copies) {", replacement: "if false {",
	},
	{
		name: "answer to a check without digests wipes", file: "core/holder/reconcile.go", tests: "EqualVersionSeeds",
		original: "lacksDigests := !hasDigests", replacement: "lacksDigests := false && !hasDigests",
	},
	{
		name: "receiver believes the labels of a store", file: "core/holder/receive.go", tests: "DiffersFromItsPrepareStore",
		original: "incoming.groupCheck.storeLabels = header.Labels", replacement: "",
	},
	{
		name: "recovery finds the copy of an unprepared stream", file: "core/holder/group_check.go", tests: "UnpreparedStreamSeeds",
		original: "check.isRunning = true", replacement: "if check.storeLabels != nil { return }\ncheck.isRunning = true",
	},
	{
		name: "damage of a kept copy is not reported", file: "core/holder/reconcile.go", tests: "DamagedKeptCopy",
		original: "!held.hasSentDamage", replacement: "false",
	},
	{
		name: "listing precedes the write of keys", file: "core/holder/reconcile.go", tests: "KeysThatAreBeingWritten",
		original: "return b.isWritingKeys &&", replacement: "return false &&",
	},
	{
		name: "receiver ignores the fence", file: "core/holder/receive.go", tests: "StartsAfterARecovery",
		original: "if actual < fence {", replacement: "if actual < fence && false {",
	},
	{
		name: "connections to witnesses expire", file: "core/holder/witness_links.go", tests: "HolderStaysConnected",
		original: "h.router.RetainConnections(b.group.id)", replacement: "",
	},
	{
		name: "commit before fsync", file: "core/holder/receive.go",
		original:    "incoming.stream.WriteKeys(b.origin.History, func(err error) {",
		replacement: "incoming.stream.WriteKeys(b.origin.History, func(error) {})\nfunc(proceed func(error)) { proceed(nil) }(func(err error) {",
	},
	{
		name: "receiver wipes on commit timeout", file: "core/holder/receive.go", tests: "CommitTimesOut",
		original:    "b.isCommitting = false",
		replacement: "b.isCommitting = false\nif protocol.GetCode(err) == protocol.CodeNoMajority { h.wipeCopies(incoming.group, append([]*heldCopy{}, b.copies...)) }",
	},
	{
		name: "sender wipes without a copy status", file: "core/holder/handoff.go",
		original:    "h.finishHandoff(outgoing, stateUnconfirmed, true)",
		replacement: "h.wipeCopies(outgoing.group.id, outgoing.copies)\nh.finishHandoff(outgoing, stateUnconfirmed, true)",
	},
	{
		name: "wipe on unknown", file: "core/holder/reconcile.go", tests: "RecoveryWithoutSurvivor",
		original: "case retention.ActionWipe:", replacement: "case retention.ActionWipe, retention.ActionWait:",
	},
	{
		name: "second stream replaces a finished copy", file: "core/holder/receive.go", tests: "RepeatedStream",
		original: " || h.inventory.findBatch(header.Group, header.Transfer) != nil", replacement: "",
	},
	{
		name: "announcement is ignored", file: "core/holder/announcements.go", tests: "ConfirmationOverlaps",
		original: "if held == nil {", replacement: "if true {",
	},
	{
		name: "no reconciliation after restart", file: "core/holder/holder.go",
		original: "h.requestCheck(restored, 0)", replacement: "",
	},
	{
		name: "undecided copies fill every check", file: "core/holder/reconcile.go", tests: "UndecidedCopies",
		original: "cmp.Compare(left.checkAt, right.checkAt)", replacement: "cmp.Compare(0, 0)",
	},
	{
		name: "copy adopted during its wipe", file: "core/holder/reconcile.go", tests: "WipeHasBegun",
		original: "wiping = append(wiping, held.label.GetRef())", replacement: "",
	},
	{
		name: "listing sets no fence", file: "core/holder/reconcile.go", tests: "LateCopyStatus",
		original: "h.table.MergeRoute(route)", replacement: "",
	},
	{
		name: "damage not reported after an adoption", file: "core/holder/reconcile.go", tests: "AdoptedCorruptCopy",
		original: "held.isReported, held.hasSentDamage = false, false", replacement: "",
	},
	{
		name: "absent copy awaits its adoption", file: "core/holder/reconcile.go", tests: "UnrecoveredLostCopy",
		original: "h.removeCopies(unrecoverable)", replacement: "",
	},
	{
		name: "damaged copies never read again", file: "core/holder/damage.go", tests: "TransientReadError",
		original: "h.scheduleVerification()", replacement: "",
	},
	{
		name: "rejected copy counts as damaged without a second read", file: "core/holder/damage.go", tests: "BadMemory",
		original: "h.applyVerification(copies, readable)", replacement: "h.applyVerification(copies, nil)",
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
		name: "restored witnesses disable a running holder", file: "core/holder/lost_copies.go", tests: "BlameNoDisk",
		original: "(!hasReceived || transfer < first)", replacement: "(!hasReceived || transfer < first || true)",
	},
	{
		name: "stopped group retains no unlabelled bytes", file: "core/holder/damage.go", tests: "StaleLabelPageStayWhile",
		original: " && !h.store.MayLackGroupLabels(id)", replacement: "",
	},
	{
		name: "stopped group retains the bytes of every peer", file: "core/holder/damage.go", tests: "SafeBesideAnUnavailableGroup",
		original: "isExcluded := check", replacement: "isExcluded := false && check",
	},
	{
		name: "failed wipe repeated without a new copy status", file: "core/holder/reconcile.go", tests: "FailedWipe",
		original: "h.reopenCopies(copies)", replacement: "h.reactor.RunAfter(wipeRetryDelay, func() { h.wipeCopies(id, copies) })",
	},
	{
		name: "ineligible receiver keeps receiving", file: "core/holder/receive.go", tests: "ReceiverInDanger",
		original: "incoming.stream.Interrupt()", replacement: "",
	},
	{
		name: "sender aborts before a partial commit", file: "core/holder/handoff.go", tests: "InterruptedStream",
		original: "abortAt += h.reactor.ScaleTimeout(partialCommitTimeout)", replacement: "",
	},
	{
		name: "read server does not report a damaged copy", file: "core/holder/read_server.go", tests: "ReadOfADamagedCopy",
		original: "s.holder.ReportDamage(group, code, []protocol.CopyRef{confirmed.location.Copy})", replacement: "_ = group",
	},
	{
		name: "order confirmed before it is saved", file: "core/node/requests.go", tests: "OrderIsDurable",
		original: "request.Caller.Role != protocol.RoleAdministrator", replacement: "true",
	},
	{
		name: "receiver aborts a pending store", file: "core/holder/reconcile.go", tests: "RestartedReceiverCommitsAStore",
		original: "if !b.isCommittableStore() ||", replacement: "if true ||",
	},
	{
		name: "receiver commits a store without a read-back", file: "core/holder/reconcile.go", tests: "RestartedReceiverCommitsNoCorrupt",
		original: "if len(h.selectVerifiedCopies(b.group.id, undamaged)) < len(undamaged) {", replacement: "if false {",
	},
	{
		name: "receiver disowns a store that it will commit", file: "core/holder/admission.go", tests: "RestartedReceiverCommitsAStore",
		original: "stored != nil &&", replacement: "false && stored != nil &&",
	},
}
