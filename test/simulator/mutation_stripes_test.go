package simulator

const ledgerPackage = "core/ledger"

var stripeMutations = []mutation{
	{
		name: "rebuild skips the digest", file: "core/ledger/transfers/transfer.go", unitPackage: ledgerPackage, tests: "RebuildNeedsALostCopy",
		original: "case t.handoffObjects[index] == nil:", replacement: "case t.IsDerivation():",
	},
	{
		name: "commit of a derivation loses its digests", file: "core/ledger/transfers/table.go", unitPackage: ledgerPackage, tests: "StripeIsEstablished",
		original: "pending == nil || pending.IsDerivation() ||", replacement: "pending == nil ||",
	},
	{
		name: "document of a sleeping holder is rebuilt", file: "core/ledger/stripes/derivations.go", unitPackage: ledgerPackage, tests: "RebuildNeedsALostCopy",
		original: "plan.RebuiltSlots & s.LostMembers", replacement: "plan.RebuiltSlots & s.Members",
	},
	{
		name: "rebuild is prepared beside a handoff", file: "core/ledger/stripes/derivations.go", unitPackage: ledgerPackage, tests: "CancelARebuild",
		original: "target == nil || target.Handoff == 0", replacement: "true",
	},
	{
		name: "rebuild blocks the returning holder", file: "core/ledger/transfers/table.go", unitPackage: ledgerPackage, tests: "CancelARebuild",
		original: "earlier.IsDerivation() || earlier.Sender", replacement: "earlier.Sender",
	},
	{
		name: "part of a new stripe commits", file: "core/ledger/stripes/derivations.go", unitPackage: ledgerPackage, tests: "CommitsAsAWhole",
		original: "s.Created == closed.ID && closed.Codes[index] != protocol.CodeOK", replacement: "s.Created == 0 && index < 0",
	},
	{
		name: "fillers keep their keys", file: "core/ledger/stripes/derivations.go", unitPackage: ledgerPackage, tests: "StripeIsEstablished",
		original: "t.eraseColumn(s.getColumn(slot))", replacement: "_ = slot",
	},
	{
		name: "deleted member keeps its key", file: "core/ledger/stripes/table.go", unitPackage: ledgerPackage, tests: "ErasesItsKeyInEveryStripe",
		original: "t.eraseColumn(removed)", replacement: "removed.member = 0",
	},
	{
		name: "stripe on its encoder is established", file: "core/ledger/stripes/stripe.go", unitPackage: ledgerPackage, tests: "StripeIsEstablished",
		original: "s.FilledSlots == s.UsedSlots && s.EncoderRows == 0", replacement: "s.IsEncoded",
	},
	{
		name: "rows on one encoder count as spares in format 1", file: "core/ledger/stripes/format1.go", unitPackage: ledgerPackage, tests: "RowsOnOneEncoderAsOneSpare",
		original: "!slices.Contains(encoders, encoder)", replacement: "!slices.Contains(encoders, 0)",
	},
	{
		name: "pending overwrite counts as a spare", file: "core/ledger/stripes/writes.go", unitPackage: ledgerPackage, tests: "EndangersOtherMembers",
		original: "g.table.ledger.Transfers.HasPendingStore(g.table.GetMember(s, slot).Label.Object)", replacement: "false",
	},
	{
		name: "delete takes the last spares", file: "core/ledger/writes.go", unitPackage: ledgerPackage, tests: "EndangersOtherMembers",
		original: "l.stripes.ListBlockedWrites(command.Object) != nil", replacement: "false",
	},
	{
		name: "lost stripe blocks deletes", file: "core/ledger/stripes/writes.go", unitPackage: ledgerPackage, tests: "NoMemberCanGain",
		original: " || g.IsLost(s) {", replacement: " {",
	},
	{
		name: "stripe is removed before its successor is dispersed in format 1", file: "core/ledger/stripes/format1.go", unitPackage: ledgerPackage, tests: "RemovedOnlyIfNoMemberNeedsIt",
		original: "newer.IsEstablished && g.countFormat1Spares(newer, newer.Members) >= minSpareCount", replacement: "newer.IsEncoded",
	},
	{
		name: "concentrated successor replaces a stripe", file: "core/ledger/stripes/removals.go", unitPackage: ledgerPackage, tests: "StaysUntilItsSuccessor",
		original: "margins[slot].limitTo(limit)", replacement: "margins[slot].limitTo(readableMargin)",
	},
	{
		name: "commit of an overwrite is not checked", file: "core/ledger/handoffs.go", unitPackage: ledgerPackage, tests: "CheckedAgainAtItsCommit",
		original: "refuseBlockedOverwrites(l, pending)", replacement: "",
	},
	{
		name: "shards of awaited peers count as lost", file: "core/ledger/stripes/tolerance.go", unitPackage: ledgerPackage, tests: "ShardsOfAwaitedPeers",
		original: " || t.ledger.IsAwaited(holder)", replacement: "",
	},
	{
		name: "reader gets the keys of other members", file: "core/ledger/stripes/layouts.go", unitPackage: ledgerPackage, tests: "KeysReachOnly",
		original: "return member == document", replacement: "return true",
	},
	{
		name: "any holder gets a member's key", file: "core/ledger/stripes/layouts.go", unitPackage: ledgerPackage, tests: "KeysReachOnly",
		original: " && grant.Holder == holder", replacement: "",
	},
	{
		name: "encoder reads other stripes", file: "core/ledger/stripes/layouts.go", unitPackage: ledgerPackage, tests: "KeysReachOnly",
		original: "isEncoder && t.derivations[s.ID] != query.Transfer", replacement: "false",
	},
	{
		name: "merge keeps a member with another digest", file: "core/ledger/stripes/recovery.go", unitPackage: ledgerPackage, tests: "AnotherDigestLosesItsKey",
		original: " && document.Label.Digest == label.Digest", replacement: "",
	},
	{
		name: "erased key stays in an idle log", file: "core/multiraft/replica.go", tests: "KeyOfADeletedDocumentLeaves",
		original: "r.purgeErasedSecrets()", replacement: "",
	},
	{
		name: "former holder confirms before its wipe", file: "core/holder/former_copies.go", tests: "CountForTheirFormerHolder",
		original: "formerCount > 0 ||", replacement: "",
	},
	{
		name: "unrecovered document is rebuilt without consent", file: "core/ledger/stripes/stripe.go", tests: "DecodesNoDocumentThatItsLostEntries",
		original: "case source.Damage == protocol.CodeUnrecovered && !source.Label.Object.IsParity():", replacement: "case false:",
	},
	{
		name: "former holder confirms beside a misread label", file: "core/holder/former_copies.go", tests: "ConfirmsNoWipeWhileItMisreads",
		original: " || r.store.MayLackGroupLabels(query.Group)", replacement: "",
	},
	{
		name: "seizure overrides decisive witnesses", file: "core/recovery/generation.go", tests: "LeavesAGroupToItsDecisiveWitnesses",
		original: "!r.options.AwaitsDecisiveWitnesses ||", replacement: "true ||",
	},
	{
		name: "consent rebuilds the documents of a sleeping holder", file: "core/witness/parity_planner.go", tests: "ConsentRebuildsNoDocument",
		original: "!mark.IsLost && p.leader", replacement: "mark.IsLost && p.leader",
	},
	{
		name: "leader consents by itself", file: "core/ledger/stripes/recovery.go", tests: "DecodesNoDocumentThatItsLostEntries",
		original: "t.acceptsUnrecovered && ", replacement: "",
	},
	{
		name: "recovery consents by itself", file: "core/ledger/recoverystate/commands.go", tests: "DecodesNoDocumentThatItsLostEntries",
		original: "command.AcceptsDecoded && ", replacement: "",
	},
	{
		name: "adopted document leaves its stripes", file: "core/ledger/recoverystate/versions.go", tests: "LostHoldersOnlyWithConsent",
		original: "record != nil && record.Label.Version == current.Label.Version &&", replacement: "false &&",
	},
	{
		name: "merge ignores stripes", file: "core/ledger/recoverystate/merge.go", tests: "ParityWaitsForTheOnlySurvivor",
		original: "s.ledger.Stripes.MergeStripe(&known.Stripes[index])", replacement: "_ = index",
	},
	{
		name: "parity is wiped while a survivor is awaited", file: "core/ledger/recoverystate/normal_path.go", tests: "ParityWaitsForTheOnlySurvivor",
		original: "ref.Object.IsParity() && s.MayAddStripes()", replacement: "false",
	},
	{
		name: "lost parity is evidence of a rollback", file: "core/witness/foreign_copies.go", tests: "ParityThatRestoredWitnessesHaveLost",
		original: "case ref.Object.IsParity():", replacement: "case false:",
	},
}
