# `import` skipped a document that `verify` had just called lost

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** `verify || import` stored nothing and exited with 0, also after a restart of the holder.
- **Cause:** Until its second read ended, the holder confirmed the copy from its first chunk, and kept the suspicion only in memory.
- **Fix:** A holder answers a check with the damage that it knows, and asks the caller to retry while the second read runs. It saves its suspicions in the `damage` file before it tells the reader: saved afterwards, a kill within milliseconds still lost them.
- **Cost:** A check can wait for one read of the copy, and a failed read for one fsync.
- **Test:** `TestImportRepairsADocumentThatVerifyHasJustReportedAsLost`, `TestHolderSavesDamageBeforeItTellsAReader`.
