package simulator

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"custody/test/testassert"
)

var runsMutations = flag.Bool("mutations", false, "run TestMutationsAreCaught, which compiles the simulator once per bug")

// mutation is a bug that a build overlay plants in one production file.
type mutation struct {
	name, file, original, replacement string
	// tests selects the tests that must catch the bug. Empty means the random seeds.
	tests string
	// ignoresHistoryIDs is set for a rule that only the copies of earlier releases need. The test then runs with withoutHistoryIDs.
	ignoresHistoryIDs bool
}

// withoutHistoryIDs removes the evidence of a fork that history IDs give a recovery.
var withoutHistoryIDs = []mutation{
	{file: "core/ledger/log_history.go", original: "!l.recovery.isExtended || origin.History == 0 ||", replacement: "true ||"},
	{file: "core/ledger/recovery.go", original: "l.inheritSpans(projected.logHistory.spanEnds,", replacement: "l.inheritSpans(nil,"},
	{file: "core/multiraft/foreign_copies.go", original: "return rolledBackCount >", replacement: "return false && rolledBackCount >"},
}

func writeCombinedOverlay(t *testing.T, applied ...mutation) string {
	var overlay struct{ Replace map[string]string }
	for _, m := range applied {
		testassert.RequireNoError(t, json.Unmarshal(testassert.RequireValue(os.ReadFile(m.writeOverlay(t))), &overlay))
	}
	if len(overlay.Replace) != len(applied) {
		t.Fatalf("%d mutations replace %d files, expected one file each", len(applied), len(overlay.Replace))
	}
	path := filepath.Join(t.TempDir(), "overlay.json")
	testassert.RequireNoError(t, os.WriteFile(path, testassert.RequireValue(json.Marshal(overlay)), 0o600))
	return path
}

var mutations = []mutation{
	{
		name: "isolated witness does not mark its answer", file: "core/standing/requests.go", tests: "MarksItsAnswers",
		original: "response.IsIsolated = true", replacement: "response.IsIsolated = false",
	},
	{
		name: "sleeping witness is not awaited", file: "core/multiraft/bootstrap.go", tests: "SleepingWitnessSeeds",
		original: "AwaitWitnesses(request.AwaitedWitnesses)", replacement: "AwaitWitnesses(nil)",
	},
	{
		name: "newer label makes a version obsolete", file: "core/ledger/verdicts.go", tests: "CombinedRecoveryFaultSeeds",
		original: "kept = append(kept, best)", replacement: "",
	},
	{
		name: "last commit index never written", file: "core/multiraft/replica.go", tests: "CombinedRecoveryFaultSeeds",
		original: "r.ledger.GetLastOutcome().GetIndex() > r.writtenCommit", replacement: "false",
	},
	{
		name: "responsive survivor is not merged", file: "core/recovery/merge.go", tests: "CombinedRecoveryFaultSeeds",
		original: "\n\tsendPage(0)", replacement: "\n\treplica.DeleteSuperseded()",
	},
	{
		name: "peer with an unmerged ledger counts as asked", file: "core/recovery/merge.go", tests: "NoPeerKnows",
		original: "g.postponedPeers[member.Peer] = true", replacement: "_ = member",
	},
	{
		name: "skipped number discards the survivor's outcomes", file: "core/ledger/recovery.go", tests: "SkipsANumber",
		original: "if l.applied != 0 && ", replacement: "if replaced = route.Position.GetGeneration() - 1; l.applied != 0 && ",
	},
	{
		name: "skipped number awaits no witness", file: "core/recovery/generation.go", tests: "SkipsANumber",
		original: "&& !slices.Contains(g.Survivors, member.Peer)", replacement: "&& g.Generation == g.plan.claim.Replaced+1",
	},
	{
		name: "check omits the digests", file: "core/holder/reconcile.go", tests: "EqualVersionSeeds",
		original: "if h.hasInheritedVersion(g, copies) {", replacement: "if false {",
	},
	{
		name: "answer to a check without digests wipes", file: "core/holder/reconcile.go", tests: "EqualVersionSeeds",
		original: "lacksDigests := !hasDigests", replacement: "lacksDigests := false && !hasDigests",
	},
	{
		name: "unasked peer wipes without a digest", file: "core/witness/checks.go", tests: "UnaskedPeerGetsNoWipe",
		original: "return !hasDigest &&", replacement: "return false && !hasDigest &&",
	},
	{
		name: "foreign copy is wiped", file: "core/witness/checks.go", tests: "CopyThatRestoredWitnesses",
		original: "range reply.ForeignIndexes {", replacement: "range reply.ForeignIndexes[:0] {",
	},
	{
		name: "history of a label is ignored", file: "core/witness/foreign_copies.go", tests: "StartsAfterACompaction",
		original: "if state.LacksCommand(origin.Command) {", replacement: "if false {",
	},
	{
		name: "four rebooted voters resume without the fifth", file: "core/multiraft/restart.go", tests: "WaitForOneLateWitnessOfFive",
		original: "case len(tally.silentPeers) > 0,", replacement: "case len(tally.silentPeers) > round.newest.CountVoters()/5,",
	},
	{
		name: "compaction ends a foreign verdict", file: "core/ledger/ledger.go", tests: "ForeignCopyOutlasts",
		original: "l.addForeignTransfers(command.ForeignTransfers)", replacement: "",
	},
	{
		name: "foreign copy stops no group", file: "core/multiraft/foreign_copies.go", tests: "CopyThatRestoredWitnesses",
		original: "|| l.reactor.GetNow() >= r.rollbackEvidenceDeadline", replacement: "|| true",
	},
	{
		name: "any peer can stop a running group", file: "core/multiraft/foreign_copies.go", tests: "ClaimOfAForeignCopy",
		original: " || l.reactor.GetNow() >= r.rollbackEvidenceDeadline", replacement: "",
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
		name: "merge waits for three voters", file: "core/witness/leadership.go", tests: "OnlySurvivors",
		original: "!isMerge ||", replacement: "true || !isMerge ||",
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
		name: "diverged histories are not compared", file: "core/ledger/merge.go", tests: "DivergedHistorySeeds",
		original: "l.compareGenerations(page.Histories)", replacement: "_ = page.Histories", ignoresHistoryIDs: true,
	},
	{
		name: "copy is wiped before the other history is merged", file: "core/ledger/merge.go", tests: "DivergedHistorySeeds",
		original: "return l.IsAwaitingWitness() &&", replacement: "return false &&", ignoresHistoryIDs: true,
	},
	{
		name: "silence of a survivor behind the route wipes", file: "core/recovery/plan.go", tests: "SurvivorBehindTheRoute",
		original: "|| len(p.survivors) > 0 &&", replacement: "|| false &&", ignoresHistoryIDs: true,
	},
	{
		name: "displaced wipe notice is not repeated", file: "core/witness/supervision.go", tests: "BulkWriteDisplaced",
		original: "ChecksAll: true", replacement: "ChecksAll: false",
	},
	{
		name: "unconfirmed delete wipes", file: "core/ledger/recovery.go", tests: "TruncatedDelete",
		original: "raiseTombstone(id, 0, ", replacement: "raiseTombstone(id, minVersion, ",
	},
	{
		name: "uncommitted copy of an evacuation is not offered", file: "core/recovery/candidates.go", tests: "InterruptedEvacuation",
		original: "Position(label.Version)", replacement: "Position(label.Transfer)",
	},
	{
		name: "overwrite keeps the inherited versions", file: "core/ledger/recovery.go", tests: "TestRecoverySeeds",
		original: "delete(l.recovery.kept, id)", replacement: "",
	},
	{
		name: "damage of a kept copy is not reported", file: "core/holder/reconcile.go", tests: "DamagedKeptCopy",
		original: "!held.hasSentDamage", replacement: "false",
	},
	{
		name: "poll is not confirmed", file: "core/recovery/generation.go", tests: "DuringThePoll",
		original: "; g.poll.checkMajorityIsLost() != nil {", replacement: "; true {",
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
		name: "merge restores what a fresher survivor saw end", file: "core/ledger/verdicts.go", tests: "MergeOfAnOutdatedWitness",
		original: "best.Verdict = max(best.Verdict, s.", replacement: "best.Verdict = max(0, s.",
	},
	{
		name: "only the newest version is offered", file: "core/recovery/candidates.go", tests: "NoSecondAnswer",
		original: "return left.label.Version == right.label.Version && left.label.Digest == right.label.Digest", replacement: "return true",
	},
	{
		name: "resumed peer answers before its check", file: "core/standing/monitor.go", tests: "ResumedLeaderAnswersNobody",
		original: "= false, true, nil, 0", replacement: "= true, false, nil, 0",
	},
	{
		name: "rebuilt group opens before the leases expire", file: "core/recovery/adoption.go", tests: "TrustsNoComparison",
		original: "RunAfter(timing.LeaseExpiryDelay", replacement: "RunAfter(0*timing.LeaseExpiryDelay",
	},
	{
		name: "lease never expires", file: "core/standing/monitor.go", tests: "MarksItsAnswers",
		original: "< timing.StandingLease", replacement: "< time.Hour",
	},
	{
		name: "client trusts the first view", file: "core/routing/viewer.go", tests: "CountsAsConnected|ComparesViewsAgain",
		original: "requiredViewCount = 3", replacement: "requiredViewCount = 0",
	},
	{
		name: "isolated peer calls itself connected", file: "core/standing/requests.go", tests: "CountsAsConnected|ComparesViewsAgain",
		original: "view.IsConnected = isConnected", replacement: "view.IsConnected = true",
	},
	{
		name: "isolated client trusts a witness's lease", file: "core/routing/viewer.go", tests: "StoppedClocks",
		original: "if isIsolated || ", replacement: "if isIsolated || false && ",
	},
	{
		name: "lease is not confirmed", file: "core/standing/requests.go", tests: "StoppedClocks",
		original: "&& query.ConfirmsLease", replacement: "&& false",
	},
	{
		name: "every view waits for a confirmation", file: "core/standing/requests.go", tests: "SlowSample",
		original: " && query.ConfirmsLease", replacement: "",
	},
	{
		name: "checks for clients have no budget", file: "core/standing/confirmation.go", tests: "ShareABudget",
		original: "ChargeTokens(m.reactor.GetNow(), 1)", replacement: "ChargeTokens(m.reactor.GetNow(), 0)",
	},
	{
		name: "started peer answers before its check", file: "core/standing/requests.go", tests: "RestartedWitnessRefuses",
		original: "case !m.isAdmitted:", replacement: "case false:",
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
		original: "case protocol.CopyStatusObsolete:", replacement: "case protocol.CopyStatusObsolete, protocol.CopyStatusUnknown:",
	},
	{
		name: "wipe of a pending copy", file: "core/ledger/queries.go",
		original: "return protocol.CopyStatusPending", replacement: "return protocol.CopyStatusObsolete",
	},
	{
		name: "second stream replaces a finished copy", file: "core/holder/receive.go", tests: "RepeatedStream",
		original: " || h.inventory.findBatch(header.Group, header.Transfer) != nil", replacement: "",
	},
	{
		name: "quorum read ignores unapplied entries", file: "core/routing/quorum_read.go", tests: "NoFollowerHasApplied",
		original: "return report.Objects[index].LastConflict <= d.newest.Applied", replacement: "return true",
	},
	{
		name: "quorum read ignores an unapplied commit", file: "core/ledger/conflicts.go", tests: "NoFollowerHasApplied",
		original: "return slices.Contains(pending.Objects, id)", replacement: "return false",
	},
	{
		name: "quorum read accepts a minority", file: "core/routing/quorum_read.go", tests: "DeposedLeader",
		original: "return count > len(d.newest.Voters)/2", replacement: "return count > 0",
	},
	{
		name: "quorum read counts a rolled-back replica", file: "core/multiraft/unapplied.go", tests: "RolledBackReplicaDoesNotConfirm",
		original: "tail.isBehind(r.floor) || ", replacement: "",
	},
	{
		name: "quorum read takes the first state instead of the newest", file: "core/routing/quorum_read.go", tests: "NewestReport",
		original: "answer := d.newest.Objects[index]", replacement: "answer := d.reports[0].Objects[index]",
	},
	{
		name: "announcement is the same for each request", file: "core/operation/read.go", tests: "AnnouncedConfirmation",
		original: "r.client.reactor.Random.Uint64())", replacement: "0)",
	},
	{
		name: "announcement is ignored", file: "core/holder/announcements.go", tests: "ConfirmationOverlaps",
		original: "if held == nil {", replacement: "if true {",
	},
	{
		name: "cached holder is never checked", file: "core/operation/read_hedge.go", tests: "CachedHolderThat",
		original: "if running == nil {", replacement: "if true {",
	},
	{
		name: "read without ReadIndex", file: "core/multiraft/read_index.go", tests: "DeposedLeaderDoesNot",
		original: "if l.reads.count == maxWaitingReadCount {", replacement: "if true { done(nil); return }\nif false {",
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
		name: "acknowledgement before fsync", file: "core/multiraft/replica.go",
		original: "r.submitWrite(write, message.GetResponses())", replacement: "r.submitWrite(write, nil)\nr.deliverResponses(message.GetResponses())",
	},
	{
		name: "no reconciliation after restart", file: "core/holder/holder.go",
		original: "h.requestCheck(restored, 0)", replacement: "",
	},
	{
		name: "no restart check", file: "core/multiraft/restart.go", tests: "RolledBack",
		original: "r.schedulePoll(0)", replacement: "r.startRaft()",
	},
	{
		name: "watermarks ignored", file: "core/multiraft/watermarks.go", tests: "RolledBack|AcrossRollback",
		original: "mark).Sequence > r.durableSequence", replacement: "mark).Sequence > r.durableSequence && false",
	},
	{
		name: "chunks of two snapshots combined", file: "core/multiraft/snapshot_sender.go", tests: "DelayedChunk",
		original: "encodingID: l.reactor.Random.Uint64()", replacement: "encodingID: l.replica.getAppliedIndex()",
	},
	{
		name: "boots of a watermark ignored", file: "core/multiraft/watermarks.go", tests: "WriteCountHasCaughtUp",
		original: "case known.Boot != mark.Boot &&", replacement: "case false &&",
	},
	{
		name: "vote not forfeited after restart", file: "core/multiraft/restart.go", tests: "VoteInFlight",
		original: "r.forfeitVote(max(round.highestTerm, r.highestPolledTerm))", replacement: "",
	},
	{
		name: "floor includes a learner that cannot campaign", file: "core/multiraft/restart.go", tests: "UnawarePromotedLearner",
		original: "!ownView.IsLearner", replacement: "(!ownView.IsLearner || true)",
	},
	{
		name: "floor never lowered", file: "core/multiraft/restart.go", tests: "FloorFalls",
		original: "r.isCheckingRestart() || floor.isBehind(r.floor)", replacement: "r.isCheckingRestart()",
	},
	{
		name: "majority admits a rebooted replica", file: "core/multiraft/restart.go", tests: "RestoredWitnessWaits",
		original: "case len(tally.silentPeers) > 0,", replacement: "case !tally.hasMajority,",
	},
	{
		name: "floor forgets a silent voter", file: "core/multiraft/restart.go", tests: "FloorOutlasts",
		original: "floor := tally.freshest", replacement: "floor := tally.freshest\nif r.node != nil && current.hasMajority {\nfloor = current.freshest\n}",
	},
	{
		name: "volatile watermark below the floor", file: "core/multiraft/trust.go", tests: "FloorOutlasts",
		original: "if r.isTrusted && !r.isDeleted {", replacement: "if r.node != nil {",
	},
	{
		name: "volatile watermark ignored", file: "core/multiraft/trust.go", tests: "RestoreWithoutReboot",
		original: "case mark.Sequence > r.sequence:", replacement: "case false:",
	},
	{
		name: "removed witness deletes its replica at once", file: "core/multiraft/replica.go", tests: "RemovedWitness",
		original:    "r.node.ApplyConfChange(applied.change)",
		replacement: "r.node.ApplyConfChange(applied.change)\nif _, isMember := r.getRoute().FindReplica(r.id); !isMember { r.host.reactor.Defer(func() { r.host.deleteReplica(r) }) }",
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
		name: "undecided copies fill every check", file: "core/holder/reconcile.go", tests: "UndecidedCopies",
		original: "cmp.Compare(left.checkAt, right.checkAt)", replacement: "cmp.Compare(0, 0)",
	},
	{
		name: "recovery applies uncommitted entries", file: "core/multiraft/superseded.go", tests: "DeposedLeaderIgnores",
		original: "applyThrough(r.commit)", replacement: "applyThrough(r.getTail().index)",
	},
	{
		name: "replica accepted from a replaced bootstrap member", file: "core/witness/recruitment.go", tests: "AbandonedRecovery",
		original: "case !isWitness && routePosition", replacement: "case false && !isWitness && routePosition",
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
		name: "outcomes after a pending transfer forgotten", file: "core/ledger/recovery.go", tests: "FollowsAPendingTransfer",
		original: "state.addHorizons(l.lastStore)", replacement: "",
	},
	{
		name: "unapplied delete ignored", file: "core/multiraft/superseded.go", tests: "SurvivorHasNotApplied",
		original: "log.Entries = append(log.Entries, decoded)", replacement: "_ = decoded",
	},
	{
		name: "survivor trusted across a skipped generation", file: "core/ledger/recovery.go", tests: "SkippedGeneration",
		original: "if l.applied != 0 && ", replacement: "if false && ",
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
	{
		name: "unapplied store hides its delete", file: "core/ledger/unconfirmed.go", tests: "UnappliedStore",
		original: "index = max(index, since.GetIndex())", replacement: "",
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
		name: "replica of a damaged log votes", file: "core/multiraft/restart.go", tests: "DamagedLogs",
		original: `replica.disqualifyReplica("the witness log is damaged")`, replacement: "_ = replica",
	},
	{
		name: "failed append blocks the last checkpoint", file: "core/multiraft/log_writer.go", tests: "FullDisk",
		original: "if !w.needsCheckpoint {", replacement: "if true {",
	},
	{
		name: "failed wipe repeated without a new copy status", file: "core/holder/reconcile.go", tests: "FailedWipe",
		original: "h.reopenCopies(copies)", replacement: "h.reactor.RunAfter(wipeRetryDelay, func() { h.wipeCopies(id, copies) })",
	},
	{
		name: "stores never delayed for a reader", file: "core/witness/reads.go", tests: "HotKey",
		original: "if request.DelayStores {", replacement: "if false {",
	},
	{
		name: "scaled timeouts exceed the grace period", file: "core/reactor/latency.go", tests: "SlowdownThatHasEnded",
		original: "protocol.GracePeriod / 2", replacement: "protocol.GracePeriod * 10",
	},
	{
		name: "slow receiver never abandoned", file: "core/bandwidth/transfer.go", tests: "SlowReceiver",
		original: "t.stream.Cancel()", replacement: "",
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
		name: "refusal although a stream may have committed", file: "core/operation/write.go", tests: "AbandonedAfterItsBytesLeft",
		original: "err = NewUnknownOutcomeError(err)", replacement: "",
	},
	{
		name: "write is never in doubt", file: "core/operation/write.go", tests: "StalledStore",
		original: "return w.doubtingStore != nil", replacement: "return false",
	},
	{
		name: "abandoned object counts as unsent", file: "core/operation/write.go", tests: "AbandonedAfterItsBytesLeft",
		original: " && s.upload.WithholdObject(w.labelIndex)", replacement: "",
	},
	{
		name: "abandoned object is sent", file: "core/operation/write.go", tests: "AbandonedBeforeItsStream",
		original: "w.body, w.onEnd = nil, nil", replacement: "w.onEnd = nil",
	},
	{
		name: "new request ID for each attempt of a store", file: "core/operation/store.go", tests: "ReplyIsLost",
		original: "s.command.Attempt.Number++", replacement: "s.command.Token.Request = s.client.drawRequestID()",
	},
	{
		name: "store leaves no time to resolve its stream", file: "core/operation/store.go", tests: "StalledStore",
		original: "s.client.writeTimeout-s.getResolutionTimeout())", replacement: "s.client.writeTimeout)",
	},
	{
		name: "repeated delete gets a new request ID", file: "core/operation/deletion.go", tests: "RestartedDeletion",
		original: "case d.command != nil:", replacement: "case false:",
	},
	{
		name: "denial of a sent delete is final", file: "core/operation/deletion.go", tests: "DenialOfARepeatedDelete",
		original: "case d.IsSent():", replacement: "case d.IsSent() && protocol.GetCode(cause) != protocol.CodeDenied:",
	},
	{
		name: "read mixes two versions", file: "core/operation/read.go", tests: "RangeOfAReplacedVersion",
		original: "r.selection.Version != location.Copy.Version:", replacement: "false:",
	},
	{
		name: "redirect taken for the copy", file: "core/operation/read.go", tests: "FollowsTheRedirect",
		original: "case location.Holder != r.peer:", replacement: "case false:",
	},
	{
		name: "absence without a majority", file: "core/operation/read.go", tests: "DeposedLeaderDoesNotProveAbsence",
		original: "r.confirmHolder(r.askHolder)", replacement: "r.failOpen(&protocol.Error{Code: protocol.CodeNotFound})",
	},
	{
		name: "each call of a read has its own timeout", file: "core/operation/read.go", tests: "LateRange",
		original: "query, r.retrier.getRemaining(),", replacement: "query, r.options.Timeout,",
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
		name: "depositor has the rights of a writer", file: "core/ledger/deposits.go", tests: "Depositor",
		original: "role != protocol.RoleDepositor", replacement: "true",
	},
}

// writeOverlay returns the path of a go build overlay that applies the mutation.
func (m mutation) writeOverlay(t *testing.T) string {
	sourcePath, err := filepath.Abs(filepath.Join("..", "..", "internal", m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if count := strings.Count(string(source), m.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1: update the mutation (read error: %v)", m.file, count, m.original, err)
	}
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: mutatedPath}})
	if err != nil {
		t.Fatal(err)
	}
	for path, contents := range map[string]string{mutatedPath: strings.Replace(string(source), m.original, m.replacement, 1), overlayPath: string(overlay)} {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}

func TestEachMutationMatchesTheSourceOnce(t *testing.T) {
	t.Parallel()
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { m.writeOverlay(t) })
	}
}

func TestMutationsAreCaught(t *testing.T) {
	t.Parallel()
	if !*runsMutations {
		t.Skip("needs the flag -mutations")
	}
	failurePattern := regexp.MustCompile(`seed (\d+): (at |panic).*`)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			tests := m.tests
			if tests == "" {
				tests = "TestSeeds"
			}
			newTestCommand := func(applied ...mutation) *exec.Cmd {
				if m.ignoresHistoryIDs {
					applied = append(applied, withoutHistoryIDs...)
				}
				return exec.CommandContext(t.Context(),
					"go", "test", "-overlay", writeCombinedOverlay(t, applied...), "-vet=off", ".", "-run", tests, "-seed-count", "2000")
			}
			output, err := newTestCommand(m).CombinedOutput()
			failure := failurePattern.FindSubmatch(output)
			if err == nil || failure == nil {
				t.Fatalf("%s did not catch the bug: exit error %v, output:\n%s", tests, err, output)
			}
			// This executable has no mutation.
			baseline := exec.CommandContext(t.Context(), os.Args[0], "-test.run", tests, "-first-seed", string(failure[1]), "-seed-count", "1")
			if m.ignoresHistoryIDs {
				baseline = newTestCommand() // Every seed runs, because history IDs hide a defect of this rule from the ordinary run.
			}
			if output, err := baseline.CombinedOutput(); err != nil {
				t.Fatalf("%s fails without the mutation too: exit error %v, output:\n%s", tests, err, output)
			}
			t.Logf("%s: %.160s", tests, failure[0])
		})
	}
}
