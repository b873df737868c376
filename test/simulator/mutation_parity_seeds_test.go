package simulator

// paritySeedMutations show that the oracle notices a violation of each of E1 to E6 under random faults.
var paritySeedMutations = []mutation{
	{
		name: "E1 rebuild of an available document", file: "core/ledger/stripes/stripe.go", tests: "TestParitySeeds",
		original: "source.Damage != protocol.CodeOK || mark.IsLost:", replacement: "source.Damage != protocol.CodeOK || mark.Holder != 0:",
	},
	{
		name: "E1 former holder is not counted", file: "core/ledger/stripes/holders.go", tests: "TestParitySeeds",
		original: "t.formerHolders[holder] = protocol.FormerHolder{", replacement: "_ = protocol.FormerHolder{",
	},
	{
		name: "E2 ended version keeps its key", file: "core/ledger/stripes/table.go", tests: "TestParitySeeds",
		original: "t.eraseColumn(removed)", replacement: "removed.member = 0",
	},
	{
		name: "E2 former holder gets the key", file: "core/ledger/stripes/layouts.go", tests: "TestParitySeeds",
		original: "!id.IsParity() && grant.Holder == holder", replacement: "!id.IsParity() && holder != 0",
	},
	{
		name: "E3 unrecovered document is rebuilt", file: "core/ledger/stripes/stripe.go", tests: "TestParityRecoverySeeds",
		original: "source.Damage == protocol.CodeUnrecovered && !source.Label.Object.IsParity():", replacement: "false:",
	},
	{
		name: "E4 rebuild is prepared beside a handoff", file: "core/ledger/stripes/derivations.go", tests: "TestParitySeeds",
		original: "target == nil || target.Handoff == 0", replacement: "true",
	},
	{
		name: "E5 delete takes the last spare shards", file: "core/ledger/writes.go", tests: "TestParityDeleteSeeds",
		original: "l.stripes.ListBlockedWrites(command.Object) != nil", replacement: "false",
	},
	{
		name: "E5 stripe ends before its successor is dispersed", file: "core/witness/parity_planner.go", tests: "TestParitySeeds",
		original:    "command := &protocol.RemoveParity{Stripes: plan.RemovedStripes[:min(len(plan.RemovedStripes), maxRemovedStripeCount)]}",
		replacement: "command := &protocol.RemoveParity{IsParityOff: true}; for s := range table.IterateStripes(0) { if s.FirstDeleteAt != 0 { command.Stripes = append(command.Stripes, s.ID) } }",
	},
	{
		name: "E6 parity leaves a former holder", file: "core/ledger/stripes/layouts.go", tests: "TestParitySeeds",
		original:    "if !id.IsParity() && grant.Holder == holder {",
		replacement: "if id.IsParity() && grant.Holder != holder { grant.Holder, grant.Copy.Transfer = holder, protocol.TransferID(shard.Label.Version) }; if !id.IsParity() && grant.Holder == holder {",
	},
}
