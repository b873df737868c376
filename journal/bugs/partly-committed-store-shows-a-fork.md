# The cancelled copy of a partly committed store passed for a fork

- **Found by:** A reading of [the comparison of origins](single-survivor-wipes-foreign-copies.md), confirmed on a ledger. Seed 402 of `TestCombinedRecoveryFaultSeeds` later drew it.
- **Symptom:** One name of a pending store is stored again and deleted. The rest commits, and the majority is lost before a survivor has that `Commit` and before the holder's next check. The recovery kept the cancelled copy and refused its name. Because it assumed a fork, it kept the group's other unwiped obsolete copies too. Nothing was lost.
- **Cause:** The copies of one transfer shared an origin, here the lost `Commit`. The survivor has ended one of them and lacks that origin, as after a restore.
- **Fix:** The leader's reply to `CheckTransfer` tells the receiver which code of the outcome belongs to each label. The holder adds the refused objects to the transfer's origin, which listings, checks and damage reports all use. A rebuilt group compares such a copy by its preparation.
  No client has an acknowledgement for that copy, and a restart of its holder has always given it the same origin. A restored group that still runs compares the `Commit` as before, because its loss does prove a rollback.
- **Rejected:** Taking the preparation as the origin of the whole store. Witnesses that are restored to while it was pending would then [have its acknowledged copies wiped](restore-during-a-handoff-wipes-its-copy.md).
  Matching `Outcome.Codes` with the copies by their order: the codes also cover the items that the preparation has refused, which the holder never sees.
  A list of refused objects in `Outcome` worked, but the ledger retains that type: `TestBytesPerRecord` measured 362 bytes, above its limit of 360.
- **Cost:** One to three bytes for each stored object, one for each origin, and an object ID for each refused copy until its wipe. In the base format of a rolling upgrade from `c229af4`, the receiver gets no indexes, and the copy is kept as before.
- **Test:** `TestRecoveryWipesOnlyTheCancelledCopyOfAPartlyCommittedStore`, `TestCancelledCopyOfAPartlyCommittedStoreShowsNoFork`.
