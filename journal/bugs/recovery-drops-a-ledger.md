# A recovery deleted a surviving ledger unread

**Found by** an independent tester of recoveries, on real processes.

**How it showed.** The only survivor lost its link while it started generation 1. A second run started generation 2 from nothing, awaited that peer, and on its return deleted its ledger and served a deleted document.
The same happened to a witness whose appointment no answering peer knew.

**Cause.** The group awaited a pair of peer and replica ID, and a bootstrap changes the ID. A ledger that was not awaited was refused, and its peer then deleted it.

**Fix.** The group awaits peers. While it is closed it merges any ledger of an earlier generation, and a peer whose listing reports such a ledger does not count as asked until it is merged.
Accepting such ledgers after the opening too was tried. Seed 28 of `TestRevocationSeeds` then wiped a version that a group opened by `--accept-stale` had already served.

**Cost.** Any unrevoked peer can contribute evidence to a closed group, as it already could by answering the poll.

**Test.** `TestRepeatedRecoveryMergesTheLedgerOfAnInterruptedOne`, `TestRecoveryMergesTheLedgerOfAWitnessThatNoPeerKnows` and `TestInterruptedRecoverySeeds`.
