# The history of one survivor made the silence of another wipe a store

- **Found by:** A reading of [the comparison of origins](single-survivor-wipes-foreign-copies.md), confirmed on two ledgers, and by an independent tester on real processes.
- **Symptom:** An intact survivor had prepared a store, and had not applied its `Commit`. A survivor of another history had prepared a later store, but no write at a position that both had applied. If the intact log was at least as fresh, the recovery wiped the only copy.
- **Cause:** The copy's origin was compared with the freshest log, whereas the silence of the other one ended its version. If the other log was fresher and its merge had several pages, the version ended before that history arrived.
- **Fix:** The freshest log of one history has every command that any survivor has applied. If it lacks one, the merge assumes a fork in that generation, from its first page on. For that, each survivor names its last applied command, and an unconfirmed entry without a command no longer gets a history ID.
- **A gap:** An independent tester merged three ledgers, of which only the second had applied a command that the third lacked. A merge now retains the last applied command of each survivor: `TestForkIsFoundBehindASurvivorThatHasAppliedNoneOfIt`.
- **Cost:** The first page of a merge also carries the history IDs. After such a fork, the remaining copies of deleted versions are kept. Raft permits a fresher log without a committed entry, if a survivor has learnt of the commit of an earlier term's entry without receiving one of the committing term. That would have the same effect.
- **Test:** `TestSilenceOfAnotherHistoryEndsNoStoreOfTheFreshestLog`, and the control `TestSurvivorsOfOneHistoryShowNoFork`.
