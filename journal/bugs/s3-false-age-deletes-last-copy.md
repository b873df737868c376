# `rclone sync --max-age` deleted the last copy of a lost document

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** A sync from the archive deleted the local file of a lost document without `mtime`, and exited with 0.
- **Cause:** A regression. [Its placeholder](s3-placeholders.md) was dated to 1970, so that `--update` would repair it. The filter then excluded the document, but not the file.
- **Fix:** That special case is removed. Such a placeholder has the time of its store, less 3 s.
- **Cost:** As in `71a83a0`, `--update` does not repair such a document from an older original, and `move --update` deletes that original. `TestKnownIssueRcloneUpdatesNoLostDocumentWithoutAModificationTime`.
- **Why not both:** Both times were built. The move needs a time before that of the original, which can have any age, and the sync needs one within its limit. Neither request shows its flags.
  The true time was kept, because `move --update` discards an older file unread beside an intact document too, whereas the false time made an unattended mirror delete the files that it exists to keep.
- **Test:** `TestRcloneKeepsTheLastCopyOfARecentLostDocument`.
