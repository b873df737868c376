# `export` exited with 0 beside files that a power failure emptied

- **Found by:** An independent tester of the clients, with a forced shutdown of ext4.
- **Symptom:** Files that another program had just written counted as unchanged, and were empty after the power failure.
- **Cause:** Only their directories got an fsync.
- **Fix:** Each unchanged file gets one too.
- **Cost:** One fsync for each unchanged file.
- **Test:** `TestExportSynchronizesAnUnchangedFile`.
