package simulator

var placementMutations = []mutation{
	{
		name: "scaled timeouts exceed the grace period", file: "core/reactor/latency.go", tests: "SlowdownThatHasEnded",
		original: "protocol.GracePeriod / 2", replacement: "protocol.GracePeriod * 10",
	},
	{
		name: "the transport drops a reply that follows its offer's handler", file: "network/transport/delivery.go", tests: "CheckedOfferWithoutAControlConnection",
		original: "MaxOfferReplyDelay = MaxReplyDelay", replacement: "MaxOfferReplyDelay = 0 * MaxReplyDelay",
	},
	{
		name: "searches dial without a bound", file: "core/placement/history.go", tests: "SearchesWaitForTheirDialSlots",
		original: "NewCallQueue(dialSlotCount,", replacement: "NewCallQueue(1000,",
	},
	{
		name: "hedges on open connections take no slot", file: "core/placement/search.go", tests: "HedgedOffersOnOpenConnections",
		original: "isHedge := len(s.pending) > 1", replacement: "isHedge := false",
	},
	{
		name: "a hedge allows for one round trip", file: "core/placement/search.go", tests: "SlowDialsDoNotMultiplyOffers",
		original: "hedgeLatencyFactor = 6", replacement: "hedgeLatencyFactor = 0",
	},
	{
		name: "any failed search halves its batch", file: "core/placement/search.go", tests: "KeepTheBatchWhole/timeout",
		original: "case err != nil:", replacement: "case err != nil:\ns.result.LacksSpace = true",
	},
	{
		name: "a full peer of the base format halves no batch", file: "core/placement/search.go", tests: "FullPeerOfTheBaseFormat",
		original: "case code == protocol.CodeIneligible &&", replacement: "case false &&",
	},
	{
		name: "handoffs ignore their class", file: "core/holder/offer.go", tests: "ClassesSpread/20",
		original: "pool.PreferClasses(outgoing.class.Slots)", replacement: "",
	},
	{
		name: "all classes share one collector", file: "core/witness/placement_hints.go", tests: "EachClassHasItsOwnCollector",
		original: "if class.Slots == 0 {\n\t\tclass =", replacement: "if true {\nclass =",
	},
	{
		name: "a class excludes other peers", file: "core/placement/pool.go", tests: "DocumentsLeaveAClass",
		original: "return candidate, isAllowed\n", replacement: "return candidate, isAllowed && !candidate.IsOutsideClass\n",
	},
	{
		name: "parity stays on its encoder during a pause", file: "core/holder/batch_policy.go", tests: "OnlyLeavesItsEncoder",
		original: "b.hold.isDisplaced, b.hold.awaitsOutputs = true, false", replacement: "b.hold.awaitsOutputs = false",
	},
	{
		name: "parity starts beside the documents of an evacuation", file: "core/holder/schedule.go", tests: "DocumentsLeaveBeforeParity",
		original: "return !isStuck &&", replacement: "return false && !isStuck &&",
	},
	{
		name: "parity keeps its space", file: "core/holder/holder.go", tests: "ParityYieldsToRotation",
		original: "h.Receiver.displaceParity()", replacement: "",
	},
	{
		name: "a refused document claims no space", file: "core/holder/admission.go", tests: "ParityYieldsToALargeDocument",
		original: "r.claimSpace(offer)", replacement: "",
	},
	{
		name: "parity without a receiver keeps a peer in danger", file: "core/holder/parity_space.go", tests: "NoPeerHasSpaceForParity",
		original: "return s.isEvacuationAnnounced() ||", replacement: "return false ||",
	},
	{
		name: "a plain stop releases parity", file: "core/holder/parity_space.go", tests: "StoppingPeerKeepsParity",
		original: "return s.isEvacuationAnnounced() ||", replacement: "return s.isEvacuating() ||",
	},
	{
		name: "parity on which a document depends is admitted as any other", file: "core/holder/parity_space.go", tests: "ParityOnWhichADocumentDepends",
		original: "held.isRetained = true", replacement: "_ = held",
	},
	{
		name: "new parity fills the reserve", file: "core/holder/admission.go", tests: "NewParityStays",
		original: "offer.Kind == protocol.KindParity && !offer.IsRepair", replacement: "false",
	},
	{
		name: "damaged parity keeps a peer in danger", file: "core/holder/scrubber.go", tests: "DamagedParityDoesNotKeep",
		original: "s.releaseDamagedParity()", replacement: "",
	},
	{
		name: "the leader expects parity to move in each epoch", file: "core/witness/notifications.go", tests: "OncePerParityEpoch",
		original: "s.settings.GetEpochOf(class)+", replacement: "s.settings.Epoch+",
	},
	{
		name: "slow receiver never abandoned", file: "core/bandwidth/transfer.go", tests: "SlowReceiver",
		original: "t.stream.Cancel()", replacement: "",
	},
}
