# The placeholder's false `mtime` was stored for good

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** After `ls -l` through s3fs during a restart of the holder, and a later `chmod`, the document had the shifted time and no `md5chksum`.
- **Cause:** s3fs caches a HEAD, and writes it back by a copy.
- **Fix:** s3fs, boto3 and the aws CLI get the true metadata. Only rclone needs the shift.
- **Cost:** None.
- **Test:** `TestPlaceholderDoesNotEnterStoredMetadata`.
