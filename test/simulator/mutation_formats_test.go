package simulator

var formatMutations = []mutation{
	{
		name: "raise trusts the directory", file: "core/witness/upgrade.go", tests: "RaiseWaitsForAWitness",
		original: "err != nil || state.SupportedFormat < target", replacement: "err != nil",
	},
	{
		name: "outdated member stays", file: "core/witness/upgrade.go", tests: "ReplacesItsOutdatedWitnesses",
		original: "return isKnown &&", replacement: "return false && isKnown &&",
	},
	{
		name: "outdated peer is eligible", file: "core/directory/eligibility.go", tests: "ReplacesItsOutdatedWitnesses",
		original: "record.GetSupportedFormat() >= p.orders.GetTargetFormat()", replacement: "true",
	},
	{
		name: "recruitment trusts the directory", file: "core/witness/recruitment.go", tests: "RaisedGroupRecruitsNoPeer",
		original: "= answer.Count, answer.SupportedFormat", replacement: "= answer.Count, facts.supportedFormat",
	},
	{
		name: "outdated peer receives a handoff", file: "core/witness/upgrade.go", tests: "RefusesAHandoffToAnOutdatedPeer",
		original: "if request.IsRescue ||", replacement: "if true ||",
	},
	{
		name: "outdated receivers block an evacuation", file: "core/witness/upgrade.go", tests: "RefusesAHandoffToAnOutdatedPeer",
		original: "IsEvacuating(sender) ||", replacement: "IsEvacuating(sender) && false ||",
	},
	{
		name: "base group cannot log a fork", file: "core/witness/leader.go", tests: "BaseFormatRecordsAFork",
		original: "command = protocol.ConvertCommandToBase(command)", replacement: "",
	},
	{
		name: "logged fork of a base group is ignored", file: "core/ledger/commands.go", tests: "BaseFormatRecordsAFork",
		original: "entry.Command.Message = protocol.ConvertCommandFromBase(entry.Command.Message)", replacement: "",
	},
	{
		name: "commit of the raise is not written", file: "core/multiraft/replica.go", tests: "WritesTheCommitOfTheRaise",
		original: "!= previousFormat {", replacement: "!= previousFormat && false {",
	},
	{
		name: "recovery ignores the format of other survivors", file: "core/recovery/plan.go", tests: "HighestFormatOfAnySurvivor",
		original: "max(plan.format, other.Format)", replacement: "origin.Format",
	},
	{
		name: "newer ledger merges into an older group", file: "core/ledger/format.go", tests: "LateSurvivorMergesOnly",
		original: "page.Format > l.format", replacement: "false",
	},
}
