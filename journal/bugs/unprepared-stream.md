# A stream without a PrepareStore became a copy

**Found by** an independent tester of access control, with a modified client on real processes.

**How it showed.** A depositor sent one stream with a transfer ID beyond the log. The copy stayed for good, so its peer never became safe. With the ID and version of an existing document,
the next recovery served the depositor's contents and wiped the original.

**Cause.** The receiver wrote a client's labels before any witness had seen them. The group cannot call a transfer beyond its log obsolete, and a recovery compared no digests.

**Fix.** The receiver of a store sends its labels to the leader while the bytes arrive, and writes no key unless the pending transfer has that sender, receiver, version, size and digest.
No transfer, also no handoff, passes the check before the leader has applied it. It denies a later position after a `ReadIndex` round; answering "no majority" instead was false. A recovery ignores a label whose digest differs from a survivor's record.
Wiping the copy after a refused Commit was rejected: a client could still write copies while the group has no majority, which is just before a recovery.

**Cost.** One request to the leader for each store, which adds a round trip to a small one. Rotation has no further message. A leader of an earlier release checks nothing.

**Wrong first version.** For 10 s after the leader had offered it a store, a receiver checked only depositors. That kept the schedules of three marginal simulator tests, and left the bug open for writers.
[Those tests were repaired](../changed-tests.md) instead, except `TestSharesFollowUplinks`, which passed unchanged by then. Bounding the transfer ID by a position in the offer would not suffice, because a client can stream one store to two receivers.

**Test.** `TestStreamThatDiffersFromItsPrepareStoreLeavesNoCopy`, `TestUnpreparedStreamOfAWriterBlocksNoEvacuation`, `TestUnpreparedStreamSeeds`, and the forged label in `TestEveryPairOfSurvivingLogsIsRecovered`.
