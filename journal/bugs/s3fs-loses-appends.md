# An s3fs mount loses appends while `ls -l` runs (open)

- **Found by:** An independent tester of the S3 gateway, on real processes, with default options and without any fault.
- **Symptom:** Beside `ls -l` of its directory, a file lacked 2 to 3% of the lines that `echo >>` had appended, with s3fs 1.90 and 1.97. None was lost without `ls`, or by a writer that called `fsync` before `close`.
- **Cause:** It is in the mount, which loses as many against `rclone serve s3`. Probably a concurrent lookup restores the size from before a flush, and the next append overwrites the last line. That was not traced.
- **Failed attempts:** A gateway that served one request of s3fs for a key at a time, so that no HeadObject overlapped a store, lost 43 of 1,537 lines in two runs, against 41 of 1,551. With `max_stat_cache_size=0` it was 66 of 1,416.
- **Why it is open:** Such a store is also that of an edit of the last line, so the gateway cannot refuse it.
- **Test:** `TestKnownIssueS3fsAppendsOverItsLastLine` sends such a store. It runs no mount.
