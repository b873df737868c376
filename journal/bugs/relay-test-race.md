# A relay test failed when its process was paused

**Found by** a run of the whole suite with the race detector on a loaded machine.

**Symptom.** `TestClientReachesOutboundOnlyPeerThroughEitherRelay` failed once. Even slowness does not repeat it: 15 runs that shared one core
took up to 8.7 s and passed. One pause of 1.6 s (SIGSTOP) during the dials does: 4 of 16 runs failed with "relay 1 forwarded N bytes, expected at least 12000000".

**Cause.** The test was wrong. It requires that the first relay carries all 20 streams, but a dial that has taken 1.5 s also tries the second relay, and either may win.

**Fix.** The delay is now `Options.NextPathDelay`. The test sets it to an hour, so only a failure of the first relay starts the second path, and its assertions are unchanged.
`TestClientTriesTheSecondRelayWhileTheFirstIsUnresponsive` covers the delay itself. With the same pauses, 16 of 16 runs pass.

With eight such processes on one core, the dials exceed their timeout of 10 s. That limit is unchanged.
