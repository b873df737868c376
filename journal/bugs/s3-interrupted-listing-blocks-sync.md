# An interrupted `rclone ls` made later syncs fail

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** Each sync of a subdirectory got 409 on a healthy archive, although its own listing succeeded.
- **Cause:** Only a listing of the same or a shorter prefix ended the guard against overwrites after a failed listing.
- **Fix:** The latest lookup of each name decides: a complete listing of its directory, or a HEAD. A cancelled listing still counts as failed, because rclone also cancels one at its timeout. boto3 and the aws CLI report every failed listing, so they are exempt.
- **Cost:** Up to 65,536 lookups are remembered while there is a failure.
- **Test:** `TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten`.
