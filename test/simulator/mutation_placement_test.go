package simulator

var placementMutations = []mutation{
	{
		name: "scaled timeouts exceed the grace period", file: "core/reactor/latency.go", tests: "SlowdownThatHasEnded",
		original: "protocol.GracePeriod / 2", replacement: "protocol.GracePeriod * 10",
	},
	{
		name: "slow receiver never abandoned", file: "core/bandwidth/transfer.go", tests: "SlowReceiver",
		original: "t.stream.Cancel()", replacement: "",
	},
}
