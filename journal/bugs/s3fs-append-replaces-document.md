# An append through s3fs replaced a document whose group had no majority

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** The file opened as empty, and the document had only the appended line after the close. Reads failed with ENOENT.
- **Cause:** s3fs 1.90 takes a failed HEAD for absence if `KEY/` and `KEY_$folder$`, which are in other groups, are absent.
- **Failed attempts:** Refusing the write after a failed HEAD did nothing, because s3fs sends a successful HEAD just before it flushes.
  Refusing it until s3fs had been idle for 10 minutes blocked a periodic writer for good, as a further tester showed, and the shell ignored each failed close.
  Refusing those two lookups while the last one of `KEY` had failed lost the document again, if another process's `stat` succeeded in between.
- **Fix:** s3fs gets 404 for those two names only if `KEY` is absent too. That needs no state. The open fails with EIO, and works again as soon as the group answers.
- **Cost:** Two more lookups for each absent path. A directory that has the name of a file cannot be opened (`TestKnownIssueS3fsCannotOpenADirectoryWithTheNameOfAFile`); a POSIX path can be only one of them. Answering 404 for it was tried, and a tester then lost that file by an append. A listing of `KEY/` with entries had the same effect, and is refused too. An empty `KEY` is exempt, because s3fs accepts it as the marker of a directory.
- **Open:** With `enable_noobj_cache`, s3fs remembers a failed lookup as an absence. [An attempt failed](s3-restart-forgets-guards.md).
- **Test:** `TestGatewayLetsS3fsTakeNoStoredFileForAbsent`.
