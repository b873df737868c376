# The last page of a listing ended the guard after a failed HeadObject

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** After an outage, `rclone copy --ignore-existing --min-age 1d` replaced a document in a directory of 1,100 keys, and exited with 0.
- **Cause:** rclone looks the keys of a page up before it requests the next. The last page counted as a later lookup of every key.
- **Fix:** In a listing of several pages, only the page that has a key ends its failed HeadObject.
- **Cost:** None.
- **Test:** `TestLaterPageAdmitsNoOverwriteAfterAFailedHead`.
