# A repeated `collection create` failed

- **Found by:** Independent testing of the archivist's commands.
- **Symptom:** It exited with 1, as for the name of a bucket, although the guide calls it safe to repeat.
- **Cause:** Only an interrupted creation was resumed.
- **Fix:** It publishes any missing grant, and reports the existing collection.
- **Cost:** None.
- **Test:** `TestEachProfileReachesOnlyItsCollections`
