# A recovery from one survivor wiped the copies for which the group was stopped

- **Found by:** An independent tester of [the history IDs](late-holder-wipes-foreign-copy.md), on real processes.
- **Symptom:** A holder stopped a restored group. Two of its three witnesses were emptied or revoked, and the recovery wiped all 5 only copies of the lost stores. So it did if the holder returned only to the rebuilt group.
- **Cause:** A survivor's silence ended a version unless some sign of a fork was known. A stopped group commits no record of foreign transfers, one disqualified survivor was no majority, and a new generation discarded the history IDs.
- **Fix:** The burden of proof is reversed. A rebuilt ledger retains the history of each generation's freshest log, also through merges. If only silence would end a copy, and that history does not include its origin, the ledger assumes a fork. Both `Adopt` and `CheckCopies` carry origins, so that holds whichever comes first. For labels without a history ID, the watermarks by which the group was stopped now count as a sign of a fork.
- **What went wrong on the way:** Two simulator seeds kept deleted versions. A merged ledger without a history of one generation replaced the known one, so histories are now chosen for each generation. And a receiver took a refused `Commit` as its origin, which can follow the last surviving entry; now only one that commits a copy counts.
  A further seed showed the same for a handoff that committed only in part, so its preparation now suffices: `TestRecoveryWipesTheCancelledCopyOfAPartlyCommittedHandoff`. [The cancelled item of such a store](partly-committed-store-shows-a-fork.md) needed a further rule.
- **Cost:** About 15 bytes for each listed and offered copy. If the survivors' history is unknown, as after a snapshot by an earlier release or 1,024 leaderships, one unwiped copy of a deleted version with a history ID is kept, and listings are incomplete until it is discarded ([since narrowed](unknown-history-keeps-deleted-copies.md)). A modified peer can cause the same with an invented origin.
- **Test:** `TestSingleSurvivorOfAStoppedGroupWipesNoForeignCopy`, `TestHolderThatAsksOnlyTheRebuiltGroupKeepsItsForeignCopy`, and the control `TestRebuiltGroupWipesADeletedCopyOfTheSurvivingHistory`.
