# rclone overwrote a document after a failed HeadObject

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** `rclone copy --no-traverse` replaced a newer document in spite of `--ignore-existing` or `--update`, and exited with 0. It was shown with short timeouts; with the defaults it needs an outage of over 10 minutes.
- **Cause:** It takes any failure of that lookup for an absence, and the guard covered only its listings.
- **Fix:** A failed HeadObject by rclone counts as a failed listing of that name. The PUT gets 409, and rclone's retry compares the files.
- **Cost:** That of the guard after a failed listing.
- **Test:** `TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten`.
