package simulator

var recoveryMutations = []mutation{
	{
		name: "responsive survivor is not merged", file: "core/recovery/merge.go", tests: "CombinedRecoveryFaultSeeds",
		original: "\n\tsendPage(0)", replacement: "\n\treplica.DeleteSuperseded()",
	},
	{
		name: "peer with an unmerged ledger counts as asked", file: "core/recovery/merge.go", tests: "NoPeerKnows",
		original: "g.postponedPeers[member.Peer] = true", replacement: "_ = member",
	},
	{
		name: "skipped number awaits no witness", file: "core/recovery/generation.go", tests: "SkipsANumber",
		original: "&& !slices.Contains(g.Survivors, member.Peer)", replacement: "&& g.Generation == g.plan.claim.Replaced+1",
	},
	{
		name: "silence of a survivor behind the route wipes", file: "core/recovery/forks.go", tests: "SurvivorThatLacksTheRoute",
		original: " || p.isRouteUnreached()", replacement: "",
	},
	{
		name: "silence of a survivor that contradicts the route wipes", file: "core/recovery/forks.go", tests: "SurvivorThatLacksTheRoute",
		original: "slices.ContainsFunc(p.sources, p.contradictsRoute) || ", replacement: "",
	},
	{
		name: "silence of a majority that has lost writes wipes", file: "core/recovery/forks.go", tests: "MajorityThatHasLostWrites",
		original: "p.hasMajorityLostWrites() || ", replacement: "",
	},
	{
		name: "silence of a disqualified survivor wipes", file: "core/recovery/forks.go", tests: "AbortedStoreOfADisqualifiedSurvivor",
		original: "slices.ContainsFunc(p.sources, isGroupDisqualified)", replacement: "false",
	},
	{
		name: "uncommitted copy of an evacuation is not offered", file: "core/recovery/candidates.go", tests: "InterruptedEvacuation",
		original: "Position(label.Version)", replacement: "Position(label.Transfer)",
	},
	{
		name: "poll is not confirmed", file: "core/recovery/generation.go", tests: "DuringThePoll",
		original: "if g.poll.checkMajorityIsLost() != nil {", replacement: "if true {",
	},
	{
		name: "only the newest version is offered", file: "core/recovery/candidates.go", tests: "NoSecondAnswer",
		original: "return left.label.Version == right.label.Version && left.label.Digest == right.label.Digest", replacement: "return true",
	},
	{
		name: "rebuilt group opens before the leases expire", file: "core/recovery/adoption.go", tests: "TrustsNoComparison",
		original: "RunAfter(timing.LeaseExpiryDelay", replacement: "RunAfter(0*timing.LeaseExpiryDelay",
	},
	{
		name: "generation granted twice", file: "core/recovery/claims.go", tests: "ConcurrentRecoveries",
		original: "claim.Generation <= granted.Generation &&", replacement: "claim.Generation < granted.Generation &&",
	},
	{
		name: "claim granted to a run that missed a generation", file: "core/recovery/service.go", tests: "DelayedRecovery",
		original: "known > expected {", replacement: "false {",
	},
	{
		name: "claim forgotten in a restart", file: "core/recovery/service.go", tests: "ConcurrentRecoveries",
		original: "range saved.Claims {", replacement: "range saved.Claims[:0] {",
	},
	{
		name: "unresponsive witnesses ignored", file: "core/recovery/generation.go", tests: "WitnessesAreCutOff",
		original: "if len(g.UnreachableWitnesses) == 0 ||", replacement: "if true ||",
	},
	{
		name: "recovery trusts one peer's directory", file: "core/recovery/run.go", tests: "ContactDoesNotKnow",
		original: "r.discoverPeers", replacement: "func(done func()) { done() }",
	},
	{
		name: "recovery sends no fence", file: "core/recovery/candidates.go", tests: "KeepsItsFence",
		original: "query.Fences = append(query.Fences, g.route)", replacement: "",
	},
	{
		name: "fence forgotten in a restart", file: "core/recovery/service.go", tests: "KeepsItsFence",
		original: "range saved.Fences {", replacement: "range saved.Fences[:0] {",
	},
	{
		name: "unsaved fence counts as asked", file: "core/recovery/candidates.go", tests: "CannotSaveItsFence",
		original: "if !page.HasUnsavedFences {", replacement: "if true {",
	},
}
