# rclone could not copy a file into the bucket `field_notes`

- **Found by:** Independent testing of clients.
- **Symptom:** `InvalidBucketName`, although the bucket existed.
- **Cause:** rclone creates the bucket first, and the gateway checked S3's rules for names before its existence. `put` accepts more names.
- **Fix:** An existing bucket succeeds under any name.
- **Cost:** One lookup for an invalid name.
- **Test:** `TestCreationOfAnExistingBucketNeedsNoS3Name`.
