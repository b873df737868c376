package simulator

// toleranceMutations show that the simulator notices a violation of each of T1 to T3 from the disks.
var toleranceMutations = []mutation{
	{
		name: "T1 claim counts the shards of missing holders", file: "core/ledger/stripes/protection.go", tests: "TestToleranceSeedsOn12Peers",
		original: "m.excludeHolders(excluded)\n\tavailable", replacement: "m.available = m.remaining\n\tavailable",
	},
	{
		name: "T1 claim ignores a pending handoff to the encoder", file: "core/ledger/stripes/protection.go", unitPackage: ledgerPackage, tests: "PendingHandoffToTheEncoder",
		original: "(s.IsEstablished || g.projectShards(", replacement: "(true || g.projectShards(",
	},
	{
		name: "T2 new stripe restricts no document", file: "core/ledger/stripes/dispersal.go", unitPackage: ledgerPackage, tests: "KeepsAMemberOnlyFromItsEncoder",
		original: "stripeTarget = min(target, 1)", replacement: "continue",
	},
	{
		name: "T2 stripe is dropped with its absent encoder", file: "core/ledger/stripes/removals.go", tests: "TestStripeOfAConfirmedDocumentOutlastsTheAbsenceOfItsEncoder",
		original: "return protectedMargin\n\t}\n\treturn margin{max", replacement: "return readableMargin\n\t}\n\treturn margin{max",
	},
	{
		name: "T2 write of an absent member is not checked", file: "core/ledger/stripes/writes.go", tests: "TestToleranceSeedsOn12Peers",
		original: "g.table.selectRemaining(s)&newShardSet(1<<slot, 0) == 0", replacement: "!s.AvailableMembers.HasSlot(slot)",
	},
	{
		name: "T2 fill replaces every absent row", file: "core/ledger/stripes/removals.go", tests: "TestToleranceSeedsOn20Peers",
		original: "g.usesFormat1() || replaced == 0 ||", replacement: "true || replaced == 0 ||",
	},
	{
		name: "T2 handoff falls back to a fatal receiver", file: "core/holder/dispersal.go", tests: "TestCleanStopsMakeNoHolderFatal",
		original: "group.id):\n\t\treturn protocol.SpreadRemaining", replacement: "group.id):\n\t\treturn protocol.SpreadUnchecked",
	},
	{
		name: "T2 evacuation prefers no receiver to a fatal one", file: "core/holder/dispersal.go", tests: "TestEvacuationAvoidsTheEncoderOfAConfirmedDocument",
		original: "case isInDanger:\n\t\treturn protocol.SpreadRemaining", replacement: "case isInDanger:\n\t\treturn protocol.SpreadUnchecked",
	},
	{
		name: "T2 fatal handoff stays pending", file: "core/witness/parity_dispersal.go", tests: "TestHandoffIsAbortedIfUnappliedEntriesMakeItsReceiverFatal",
		original: "d.proposeOwnCommand(&protocol.Abort{Transfer: prepared.Transfer})", replacement: "_ = prepared",
	},
	{
		name: "T3 concentrated shards stay", file: "core/ledger/stripes/dispersal.go", tests: "TestToleranceSeedsOn20Peers",
		original: "selected&getShardBit(shard.Label.Object) != 0 &&", replacement: "false &&",
	},
}
