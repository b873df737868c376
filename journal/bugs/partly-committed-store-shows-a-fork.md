# The cancelled copy of a partly committed store passes for a fork (open)

- **Found by:** A reading of [the comparison of origins](single-survivor-wipes-foreign-copies.md), confirmed on a ledger.
- **Symptom:** One name of a pending store is stored again and deleted. The rest commits, and the majority is lost before a survivor has that `Commit` and before the holder's next check. The recovery keeps the cancelled copy and refuses its name. Nothing is lost.
- **Cause:** The copies of one transfer share an origin, here the lost `Commit`. The survivor has ended one of them and lacks that origin, as after a restore.
- **Rejected:** Taking the preparation as the origin of a partly committed store. Witnesses that are restored to while it was pending would then [have its acknowledged copies wiped](restore-during-a-handoff-wipes-its-copy.md). An origin for each copy needs other messages.
- **Test:** `TestKnownIssueCancelledCopyOfAPartlyCommittedStoreBlocksItsName`.
