package simulator

var repairMutations = []mutation{
	{
		name: "absent slots are never filled", file: "core/repairplan/stripe.go", tests: "NightCreates",
		original: "h.missing.CountSlots() >= LazyMissingCount", replacement: "false",
	},
	{
		name: "each absent slot is filled", file: "core/repairplan/stripe.go", tests: "ShortAbsences",
		original: "h.missing.CountSlots() >= LazyMissingCount", replacement: "true",
	},
	{
		name: "lost parity waits", file: "core/repairplan/stripe.go", tests: "RevokedHolderAreRebuilt",
		original: "h.lost&^h.rebuilt != 0", replacement: "false",
	},
	{
		name: "surplus parity stays", file: "core/repairplan/stripe.go", tests: "SplitCreates",
		original: "h.surplus.AddSlot(slot)", replacement: "",
	},
	{
		name: "delete waits for the budget", file: "core/repairplan/stripe.go", tests: "BulkDeleteIsNotDelayed",
		original: "JobFill, h.blocked != 0 || !s.IsEstablished,", replacement: "JobFill, false,",
	},
	{
		name: "write guard counts shards instead of holders", file: "core/ledger/stripes/writes.go", tests: "UnnoticedLossesOfHolders",
		original: "margin{min(g.table.policy.TargetTolerance, before.remainingTolerance), unnoticedLossCount, soundSpareCount, noLimit}", replacement: "margin{noLimit, noLimit, unnoticedLossCount, noLimit}",
	},
	{
		name: "parity is released beside a silent holder", file: "core/witness/parity_release.go", tests: "ReleasedParityBeside",
		original: "if len(failed) > 0 {", replacement: "if false {",
	},
	{
		name: "compaction replaces its own stripes", file: "core/repairplan/packing.go", tests: "RestripingEnds",
		original: "!stripe.IsCompacted &&", replacement: "",
	},
	{
		name: "stripe with a deleted member stays", file: "core/repairplan/packing.go", unitPackage: "core/repairplan", tests: "RestripingMustSaveATenth",
		original: "compacts && stripe.HasDeletedMember", replacement: "false",
	},
	{
		name: "wrong stripe stays", file: "core/repairplan/packing.go", tests: "BackgroundSample",
		original: "stripe.IsWrong ||", replacement: "",
	},
	{
		name: "backlog of an upgrade has no budget", file: "core/repairplan/packing.go", tests: "FinalizedUpgradeProtects",
		original: "!document.IsBacklog", replacement: "true",
	},
	{
		name: "repair has no budget", file: "core/witness/parity_derivations.go", tests: "SplitCreates",
		original: "case now < d.nextBudgetedAt:", replacement: "case false:",
	},
	{
		name: "stores postpone a partial stripe for good", file: "core/witness/parity_planner.go", tests: "PartialStripeWaits",
		original: "now-p.heldBackSince >= epoch/2", replacement: "false",
	},
	{
		name: "sleeping holder is lost", file: "core/witness/parity_holders.go", tests: "NightCreates",
		original: "mark.Duration+command.Elapsed >= rebuildDelay", replacement: "true",
	},
	{
		name: "absence is counted from zero in each term", file: "core/witness/parity_holders.go", tests: "AlthoughLeadersChange",
		original: "isCounting && command.Elapsed >= step", replacement: "isCounting && false",
	},
	{
		name: "revoked holder is awaited", file: "core/witness/parity_holders.go", tests: "RevokedHolderAreRebuilt",
		original: "a.table.Peers.IsRetired(holder), isMarked", replacement: "isMarked",
	},
	{
		name: "silent holder is not pinged", file: "core/witness/parity_holders.go", tests: "SilentHolderOfParity",
		original: "sinceContact >= a.getPingInterval(state),", replacement: "",
	},
	{
		name: "leader trusts its own failed ping", file: "core/witness/parity_holders.go", tests: "CutOffFromTheHoldersMarksNone",
		original: "a.askFollower(holder, finish)", replacement: "finish(false, true)",
	},
	{
		name: "overload marks holders", file: "core/witness/parity_holders.go", tests: "OverloadedArchiveAreNotMarked",
		original: "if failingCount <=", replacement: "if true || failingCount <=",
	},
	{
		name: "clients have a holder marked", file: "core/witness/parity_holders.go", tests: "FalseReports",
		original: "caller.Role == protocol.RolePeer", replacement: "true",
	},
}
