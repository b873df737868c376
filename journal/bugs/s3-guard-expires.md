# A slow upload ended the guard after a failed listing

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** After a failed listing, rclone uploaded one file for 11 minutes. Its next file replaced a newer document in spite of `--ignore-existing`.
- **Cause:** The guard ended after 10 minutes in which no write under the prefix began.
- **Fix:** Time no longer ends it; only a successful lookup does. Counting from the caller's last request would have missed a suspended laptop. A full table still evicts idle failures.
- **Cost:** A client that never repeats its failed lookup, such as `rclone rcat` after a failed `rclone ls`, gets 409 for overwrites until it does. That also [blocked an idle `rclone mount`](s3-mount-write-back-stays-refused.md).
- **A regression:** The next tester found that 65,536 HEADs displaced the successful listing, so a large sync was refused for good. A HEAD is now recorded only if it ends a guard: `TestLaterLookupsDisplaceNoSuccessfulListing`.
  That check in turn renewed the guard of a full table, as a third tester found: `TestFullTableGuardsEveryCallerUntilItIsIdle`.
- **Test:** `TestFailedLookupOutlastsIdleTime`. The last assertion of `TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten` required the expiry, and now requires the opposite.
