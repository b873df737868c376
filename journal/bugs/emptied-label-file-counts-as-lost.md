# An intact peer that had emptied its label file blocked a recovery

- **Found by:** An independent tester of the core, on real processes, in a random run with two power failures.
- **Symptom:** `recover-group` waited for a peer with "damaged labels", whose `doctor` passed every check. Only `doctor --clear-damage` ended that.
- **Cause:** After a restart, batches of a multiple of 32 copies leave gaps that are set aside in the object file, and none in the label file. The last wipe then truncated the label file, and the next start took it for lost.
- **Fix:** While bytes are set aside, the label file keeps one page, as a hole. A file that was empty at the start may still shrink, so that evidence survives. `doctor` on a running peer warns of zeroed labels.
- **Cost:** None. A peer that an earlier build has left in that state still needs `doctor --clear-damage` if a group is lost.
- **Test:** `TestEmptiedLabelFileBesideRetainedBytesIsNotLost`; `TestRecoveryWithoutALedgerWaitsUntilAZeroedLabelIsReadOrCleared` checks `doctor`.
