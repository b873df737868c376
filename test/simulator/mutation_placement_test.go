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
		name: "slow receiver never abandoned", file: "core/bandwidth/transfer.go", tests: "SlowReceiver",
		original: "t.stream.Cancel()", replacement: "",
	},
}
