# A stream without a PrepareStore became a copy

**Found by** an independent tester of access control, with a modified client on real processes.

**How it showed.** A depositor sent one stream with a transfer ID beyond the log. The copy stayed for good, so its peer never became safe. With the ID and version of an existing document,
the next recovery served the depositor's contents and wiped the original.

**Cause.** The receiver wrote a client's labels before any witness had seen them. The group cannot call a transfer beyond its log obsolete, and a recovery compared no digests.

**Fix.** The receiver of a store sends its labels to the leader while the bytes arrive, and writes no key unless the pending transfer has that sender, receiver, version, size and digest.
No transfer, also no handoff, passes the check before the leader has applied it. A recovery ignores a label whose digest differs from a survivor's record.
Wiping the copy after a refused Commit was rejected: a client could still write copies while the group has no majority, which is just before a recovery.

**Cost.** One request to the leader for each store of a depositor, which adds a round trip to a small one. A leader of an earlier release checks nothing.

**Open for writers.** A receiver skips the check for any other client during 10 s after the leader has offered it a store. Checking every store was built, and closes the case: delete that condition in `AcceptStream`.
Its messages shift the simulator's schedule. `TestPeerCostDoesNotGrowWithThePopulation` then measures 1.31 against its limit of 1.3 (1.29 before; 1.21 and 1.09 with seeds 2 and 3), although the measured phase has no store,
one seed of `TestSharesFollowUplinks` takes 71.8 s against 70, and `TestKnownIssueManyFailingReceiversUseUpTheGracePeriod` misses its case. No test was changed. Bounding the transfer ID by a position in the offer would not suffice, because a client can stream one store to two receivers.
`TestKnownIssueModifiedWriterLeavesACopyThatBlocksAnEvacuation` shows it.

**Test.** `TestStreamThatDiffersFromItsPrepareStoreLeavesNoCopy`, and the forged label in `TestEveryPairOfSurvivingLogsIsRecovered`.
