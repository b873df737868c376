# After its own listing, boto3 joined two versions

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** boto3 listed a bucket and called `download_file`. After a broken connection and an overwrite, it succeeded with 1,000 new and 549,000 old bytes.
- **Cause:** A regression. The gateway counted lookups, so that [concurrent downloads](s3-boto3-keeps-tail.md) could each get a new version. A lookup without a download left a surplus, which admitted the retry.
- **Fix:** The count is one flag again, which each download clears. Counting only a transfer's HEADs would not do: a failed download and a broken one send HEAD, HEAD, GET, GET, as two concurrent ones do.
- **Cost:** The second of two concurrent downloads gets 412 if an overwrite comes between their GETs.
- **Test:** `TestEarlierLookupAdmitsNoRetryOfATransfer`.
