# An append through s3fs replaced a document whose group had no majority

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** The file opened as empty, and the document had only the appended line after the close.
- **Cause:** s3fs 1.90 takes a failed HEAD for absence if `KEY/` and `KEY_$folder$`, which are in other groups, are absent.
- **Fix:** A failed HEAD by s3fs counts as a failed listing of that name. That alone failed: s3fs sends a successful HEAD just before it flushes. So the guard is final once s3fs has given up and asked for `KEY/`. The close now fails with EIO.
- **Cost:** s3fs cannot overwrite that key until it has not tried for 10 minutes. A file that stays open for longer, or a restart of the gateway, defeats the guard.
- **Test:** `TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten`.
