# A restore to the middle of a handoff wiped its only copy

- **Found by:** A reading of [the fix for foreign copies](bug-restored-leader-wipes-foreign-copy.md), confirmed in the simulator.
- **Symptom:** Every witness was restored to a state in which a committed handoff was pending. The group aborted it, and the receiver wiped the only copy.
- **Cause:** The restored log has prepared that copy, so it did not count as foreign.
- **Fix:** Each check names the copies that the holder's process has seen recorded. The handoffs of one version commit in the order of their IDs, so a confirmed record of that version with a lower transfer proves a lost commit. The copy is then foreign. No group that was never restored has such a record.
- **Cost:** One to three bytes for each such copy in a check, apart from the check of a running handoff.
- **Test:** `TestRunningHolderKeepsACopyWhoseCommitTheRestoredWitnessesLack`.

## Open: the receiver has restarted, or the transfer is a store

`TestKnownIssueRestoreDuringAHandoffWipesItsCopy`.

- **Attempt:** The same rule without the holder's claim keeps the copy in that test. But it also keeps the copy of every aborted handoff until the next one, and `TestPowerFailureBeforeACommitLeavesOneCopyBesideAnAbsentSender` fails with a duplicate. Withdrawn.
- **Proof:** In one execution, the power fails after the receiver has written its keys and before the commit. In the other, the handoff commits, the sender wipes, the power fails before the receiver has the reply, and the witnesses are restored. The sender stays off. All other disks are equal. The first execution must wipe the receiver's copy, and the second must not.
- **Stores:** A lost commit of a store leaves no record of its version, as a delete does, so the rule does not cover it. The list of aborted stores could tell a running receiver apart until the leader loads a snapshot; that was not built.

## Open: a holder starts after a compaction

`TestKnownIssueRestartedHolderWipesAForeignCopyAfterACompaction`.

- **Attempt:** Calling every unrecorded copy with a compacted entry foreign keeps the copy in that test. But an overwritten copy of that age then stays too, and `TestHolderWipesWhatABulkWriteDisplacedFromTheList` fails. Withdrawn.
- **Proof:** A holder stores a document and stops. In one execution the document is deleted, and later writes displace that wipe from the bounded list of unconfirmed ones. In the other, the witnesses are restored to before the store, and take the same later writes. After a compaction, neither ledger has a trace of the document, and the holder's disk is the same. The first execution must wipe, and the second must not. Only an identity of the history in every label, or an unbounded list of deletes, separates them.
- **Not built:** The proof does not cover a holder that had the verdict before its restart. A new file of marks on the holder would protect that one.
