# A restore to the middle of a handoff wiped its only copy

- **Found by:** A reading of [the fix for foreign copies](restored-leader-wipes-foreign-copy.md), confirmed in the simulator.
- **Symptom:** Every witness was restored to a state in which a committed handoff was pending. The group aborted it, and the receiver wiped the only copy.
- **Cause:** The restored log has prepared that copy, so it did not count as foreign.
- **Fix:** Each check names the copies that the holder's process has seen recorded. The handoffs of one version commit in the order of their IDs, so a confirmed record of that version with a lower transfer proves a lost commit. The copy is then foreign. No group that was never restored has such a record.
- **Cost:** One to three bytes for each such copy in a check, apart from the check of a running handoff.
- **Test:** `TestRunningHolderKeepsACopyWhoseCommitTheRestoredWitnessesLack`.

[History IDs](late-holder-wipes-foreign-copy.md) have since replaced this rule. They also cover a store, and a holder that starts after a compaction.
An attempt without them had called every unrecorded copy with a compacted entry foreign, which kept overwritten copies too: `TestHolderWipesWhatABulkWriteDisplacedFromTheList` failed.

## The receiver has restarted

Two attempts failed. [Proof of another copy](../copy-decision.md) has since closed the case, by giving up the claim that the first execution below must wipe.

- **Attempt:** The same rule without the holder's claim keeps the copy in that test. But it also keeps the copy of every aborted handoff until the next one, and `TestPowerFailureBeforeACommitLeavesOneCopyBesideAnAbsentSender` fails with a duplicate. Withdrawn.
- **Proof:** In one execution, the power fails after the receiver has written its keys and before the commit. In the other, the handoff commits, the sender wipes, the power fails before the receiver has the reply, and the witnesses are restored. The sender stays off. All other disks are equal. The first execution must wipe the receiver's copy, and the second must not.
- **Second attempt:** The proof does not cover a receiver that had the reply before its restart. So the holder saved the origins of its batches in its damage file after each commit, and loaded them at its start. That kept the copy in the test, and the simulator's tests of power failures passed. It was withdrawn for two other reasons.
  The file is replaced whole, so its cost is quadratic: a holder that received 600 small stores wrote 21.5 MB instead of 5.6 MB. And the disk reported safe with 49 KB that named the groups and positions of its former copies.
  A usable mark must be written and wiped with its label. The label has no room for a second position and history ID, so that needs a new label format, which `71a83a0` could not read.
