# A recovery during an upgrade kept deleted documents

- **Found by:** An independent tester of [the fix for a single survivor](single-survivor-wipes-foreign-copies.md), on real processes of two releases.
- **Symptom:** The only survivor had written a checkpoint with an earlier release. Four documents had been deleted while their holder was off. The recovery kept all four, refused their names, and made every listing incomplete. No disk was restored.
- **Cause:** That checkpoint has no history IDs, and an unknown history counted as a different one.
- **Fix:** If a survivor has applied the position of a copy's origin but lacks its history ID, an unconfirmed wipe of that copy on that holder shows that its history includes the copy. A known, different history ID still keeps it.
- **Cost:** Without history IDs, two stores of one name at one position on one holder are indistinguishable, so a delete of either ends both.
- **Still open:** An obsolete copy that the list of wipes does not name still makes the group assume a fork: that of an aborted store, or one that has dropped off the list. Such a survivor has the same state as one that was restored to before that store, so wiping the copy would also wipe the only copy of a lost store.
- **Tried:** Two build overlays, which both fail `TestSurvivorWithUnknownHistoryKeepsAForeignCopy`. Taking an unknown history to include each origin closes the case, and wipes the only copy of the lost store. Keeping only that copy, without assuming a fork, answers "not found" for the lost store.
- **Test:** `TestSurvivorWithUnknownHistoryWipesACopyThatItHasDeleted`, the control `TestSurvivorWithUnknownHistoryKeepsAForeignCopy`, and `TestKnownIssueSurvivorWithUnknownHistoryKeepsAnUnlistedObsoleteCopy`.
