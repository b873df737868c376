# A restored group did not wipe documents that it had recorded and deleted

- **Found by:** An independent tester of [the history IDs](late-holder-wipes-foreign-copy.md), on real processes. It was a regression of that fix.
- **Symptom:** A restored group continued. The copies of 5 documents in its backups stayed after their deletes, and their holder could not become safe.
- **Cause:** A restarted holder's origin is the last command at its first check, which can be unrelated to the copy. The restore had lost only that command.
- **Fix:** A check also names the history ID of the transfer. A copy is not foreign if the ledger has that command, and records the copy or awaits its wipe. The lost origin still stops a recently restored group.
- **Cost:** Up to 5 bytes for each batch in a check. A copy whose wipe has dropped off the list of 4,096 unconfirmed ones still stays.
- **Test:** `TestRestoredGroupWipesACopyThatItHasRecordedAndDeleted`.
