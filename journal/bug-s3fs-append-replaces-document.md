# An append through s3fs replaced a document whose group had no majority

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** The file opened as empty, and the document had only the appended line after the close.
- **Cause:** s3fs 1.90 takes a failed HEAD for absence if `KEY/` and `KEY_$folder$`, which are in other groups, are absent.
- **Failed attempts:** Refusing the write after a failed HEAD did nothing, because s3fs sends a successful HEAD just before it flushes.
  Refusing it until s3fs had been idle for 10 minutes blocked a periodic writer for good, as a further tester showed, and the shell ignored each failed close.
- **Fix:** Those two lookups get 503 while the last one of `KEY` has failed. The open then fails with EIO, and works again as soon as the group answers.
- **Cost:** None measured.
- **Test:** `TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten`.
