package simulator

var routingMutations = []mutation{
	{
		name: "isolated witness does not mark its answer", file: "core/standing/requests.go", tests: "MarksItsAnswers",
		original: "response.IsIsolated = true", replacement: "response.IsIsolated = false",
	},
	{
		name: "resumed peer answers before its check", file: "core/standing/monitor.go", tests: "ResumedLeaderAnswersNobody",
		original: "= false, true, nil, 0", replacement: "= true, false, nil, 0",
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
		name: "quorum read ignores unapplied entries", file: "core/routing/quorum_read.go", tests: "NoFollowerHasApplied",
		original: "return report.Objects[index].LastConflict <= d.newest.Applied", replacement: "return true",
	},
	{
		name: "quorum read accepts a minority", file: "core/routing/quorum_read.go", tests: "DeposedLeader",
		original: "return count > len(d.newest.Voters)/2", replacement: "return count > 0",
	},
	{
		name: "quorum read takes the first state instead of the newest", file: "core/routing/quorum_read.go", tests: "NewestReport",
		original: "answer := d.newest.Objects[index]", replacement: "answer := d.reports[0].Objects[index]",
	},
	{
		name: "announcement is the same for each request", file: "core/operation/holder_read.go", tests: "AnnouncedConfirmation",
		original: "r.client.reactor.Random.Uint64())", replacement: "0)",
	},
	{
		name: "cached holder is never checked", file: "core/operation/read_hedge.go", tests: "CachedHolderThat",
		original: "if running == nil {", replacement: "if true {",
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
		name: "read mixes two versions", file: "core/operation/holder_read.go", tests: "RangeOfAReplacedVersion",
		original: "r.selection.Version != location.Copy.Version:", replacement: "false:",
	},
	{
		name: "redirect taken for the copy", file: "core/operation/holder_read.go", tests: "FollowsTheRedirect",
		original: "case location.Holder != r.peer:", replacement: "case false:",
	},
	{
		name: "absence without a majority", file: "core/operation/holder_read.go", tests: "DeposedLeaderDoesNotProveAbsence",
		original: "r.confirmHolder(r.askHolder)", replacement: "r.failOpen(&protocol.Error{Code: protocol.CodeNotFound})",
	},
	{
		name: "each call of a read has its own timeout", file: "core/operation/holder_read.go", tests: "LateRange",
		original: "query, r.retrier.getRemaining(),", replacement: "query, r.options.Timeout,",
	},
	{
		name: "client trusts its last contacts after a suspension", file: "core/routing/viewer.go", tests: "ClientFindsTheCurrent",
		original: "if v.hasMissedComparisons() {", replacement: "if false {",
	},
	{
		name: "comparison that spans a suspension counts as recent", file: "core/routing/viewer.go", tests: "ClientFindsTheCurrent",
		original: "v.comparedAt.Monotonic-v.viewStartedAt+", replacement: "",
	},
	{
		name: "newer route is fetched from any peer", file: "core/routing/viewer.go", tests: "ClientFindsTheCurrent",
		original: "!v.reactor.IsSuspect(source.ID)", replacement: "false",
	},
	{
		name: "decoding takes the sources of an unconfirmed stripe", file: "core/operation/decoder.go", tests: "OnlyTheStripeThatTheGroupConfirms",
		original: "if stripe.ID == d.search.stripe.ID {", replacement: "if stripe.ID != 0 {",
	},
	{
		name: "decoding mixes two versions", file: "core/operation/decoder.go", tests: "OnlyTheVersionThatItBegan",
		original: "d.selection.Version != answer.Record.Label.Version:", replacement: "false:",
	},
	{
		name: "redirect taken for a shard", file: "core/operation/source_search.go", tests: "FollowsSourcesThatMove",
		original: "if err == nil && header.Holder == shard.Holder && header.Length == length {", replacement: "if _ = length; err == nil {",
	},
	{
		name: "moved source is not followed", file: "core/operation/source_search.go", tests: "FollowsSourcesThatMove",
		original: "request.missCount < maxMissCount:", replacement: "false:",
	},
	{
		name: "late source is not hedged", file: "core/operation/source_search.go", tests: "NorForAPausedSource",
		original: "s.askShards(2 * (s.neededCount - len(s.sources)))", replacement: "",
	},
	{
		name: "wrong bytes count against no source", file: "core/operation/decoder.go", tests: "RejectedBytes",
		original: "f.shardCounts[shard]++", replacement: "",
	},
	{
		name: "overloaded holder causes decoding", file: "core/operation/read.go", tests: "OverloadedHolderCausesNoDecoding",
		original: "case isOverloaded || ", replacement: "case isOverloaded && false || ",
	},
	{
		name: "every late read decodes", file: "core/operation/read.go", tests: "LateHolderDecodeAtATime",
		original: "r.client.lateDecodingCount == maxLateDecodingCount", replacement: "false",
	},
	{
		name: "stripes are requested of any group", file: "core/operation/read.go", tests: "UnstripedDocumentAsksForNoStripe",
		original: "r.direct.location.IsStriped && ", replacement: "",
	},
	{
		name: "hint has a member key", file: "core/witness/local_reads.go", tests: "OnlyAReaderGetsHints",
		original: "layout.Shards[index].Key = protocol.MemberKey{}", replacement: "_ = index",
	},
	{
		name: "peer gets the hint of a stripe", file: "core/witness/local_reads.go", tests: "OnlyAReaderGetsHints",
		original: " && protocol.Authorize(caller, &protocol.GetStripes{Object: id}) == nil", replacement: "",
	},
	{
		name: "postponed delete is refused without a withdrawal", file: "core/operation/deletion.go", tests: "PostponedWrites",
		original: "r.withdrawCommand(err)", replacement: "r.command = nil\nr.endRun(err)",
	},
}
