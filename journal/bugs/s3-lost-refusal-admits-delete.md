# rclone deleted a document if its one refusal was lost

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** After a failed HeadObject, the connection broke during the 409. `sync --max-age` repeated its delete, and exited with 0.
- **Cause:** Sending the refusal ended [the guard](s3-failed-head-dates-document-now.md). The repetition has a new invocation ID.
- **Fix:** It ends with a lookup of the key after the refusal, or 30 s after it, like the guard of overwrites.
- **Cost:** A mount repeats no lookup, so it reports EIO for that file for 30 s instead of once.
- **Test:** `TestRefusalAfterAFailedHeadLastsUntilALookupOrTheRetryWindow`, `TestRcloneNeitherDeletesNorReadsAfterAFailedHead`.
