# A holder that asked after a compaction wiped the only copy of a lost write

- **Found by:** An independent tester of [the fix for foreign copies](restored-leader-wipes-foreign-copy.md), on real processes.
- **Symptom:** Every witness was restored. A holder that started after 256 KiB of further log, or after a replacement of the leader, wiped the only copy of an acknowledged store.
- **Cause:** Only a retained entry, or the holder's memory, showed that a position had been reused. Without them the copy looked like that of a deleted document.
- **Fix:** Each command has a history ID: 20 bits of its proposal number, which every release starts at random for each leadership. The ledger retains the last position of each of 1,024 leaderships. The receiver gets the ID with the group check that precedes its keys, and writes it into the label. Each check names it, and a copy whose command the confirmed ledger lacks is foreign. A client cannot forge that, so a restarted holder now stops the group too.
  A running holder names the commit instead, which also covers a store that was pending in the backups.
  The ledger records each foreign transfer. That protects a copy without a history ID after a compaction, also on a holder of an earlier release. It also keeps a later recovery from wiping the copy on the silence of a restored survivor.
- **Follow-ups:** [A single survivor](single-survivor-wipes-foreign-copies.md), [deleted copies that stayed](deleted-copy-stays-foreign.md), and [a leader of an earlier release](earlier-leader-wipes-foreign-copy.md).
- **Deleted:** The holder's repetition of a verdict, and the rule about a record with a lower transfer.
- **Rejected:** A gap in the positions after each reboot: a position is a Raft index, and earlier witnesses would apply it differently. A file of IDs on the holder: it needs another fsync, and names the groups of an emptied disk. The high half of the label's size: `71a83a0` would take every label for damaged, whereas it only rotates a copy early if its time is wrong.
- **What went wrong on the way:** The first ledger began its history at its first command, and so could not contradict a position that an election had taken. It now begins at its snapshot. The first test passed without the fix, because the new witnesses joined before the reused position; a mutation showed that.
- **Cost:** By the encodings, about 20 bytes for each batch in a check, 15 in each reply to a check or commit, and at most 28 KB in a snapshot without foreign copies. No further write or round trip. Throughput was not compared. Two histories have the same ID with a probability of 2⁻²⁰, and the retained entry then decides as before. A copy that a modified client has left on a holder of an earlier release now stays until a recovery. Such a copy, or a modified peer's claim, makes the next recovery keep the copies of deleted versions.
- **Still open:** [A late holder stops no group](running-holder-stops-no-restored-group.md), and [a restarted receiver of a pending transfer](restore-during-a-handoff-wipes-its-copy.md) wipes its copy. A snapshot by a witness of an earlier release has no history, so only later commands can be compared.
- **Proof for a label without a history ID:** A holder stores a document and stops. In one execution the document is deleted, and later writes displace that wipe from the bounded list of unconfirmed ones. In the other, the witnesses are restored to before the store, and take the same later writes. After a compaction, neither ledger has a trace of the document, and the holder's disk is the same. The first execution must wipe, so the second does too.
- **Test:** `TestSurvivorOfARestoredGroupThatHasContinuedWipesNoForeignCopy`, `TestHolderThatStartsAfterACompactionKeepsOnlyItsForeignCopy`, `TestCopyThatRestoredWitnessesHaveNotPreparedStaysOnARestartedHolder`, `TestForeignCopyOutlastsTheReplacementOfRestoredWitnesses`, `TestRunningHolderKeepsAStoreWhoseCommitTheRestoredWitnessesLack`, `TestLedgerLacksOnlyTheCommandsOfAnotherHistory`, `TestHistorySurvivesPartialWipesAndReopening`.
