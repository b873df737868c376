# A power failure directly after "safe" brought encrypted bytes back

- **Found by:** An independent tester of the core, as a lead, on real processes with power failures.
- **Symptom:** On ext4, the object file of a restarted and evacuated peer had its former size again, in 3 of 3 runs, and in none after the fix. Its keys were gone, but the stopped peer was no longer safe, and after a start it waited for every group.
- **Cause:** A wipe synced only the label file. The truncation of the object file became durable seconds later.
- **Fix:** The store syncs the object file when it empties it, before the wipe or the release returns, and before it shrinks the label file.
- **Cost:** One fsync each time that a store empties. An error of that fsync is ignored, like one of the truncation, because the keys are already erased.
- **Test:** `TestEmptiedStoreHasNoBytesAfterAPowerFailure`.
