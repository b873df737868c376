# A rename through s3fs omits a file whose lookup fails (open)

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** After a short outage, `mv` of a directory exited with 0, and one of its documents kept its old name. None was lost.
- **Cause:** s3fs 1.90 looks each listed file up, and skips it if that fails. It sends no further request for that file.
- **Failed attempt:** After a failed HeadObject, the gateway refused that mount's next directory marker, which is the first write of a rename. `mv` then failed and moved nothing. But so did an unrelated `mkdir` in the healthy archive, 5 s after a failed `cat`. Both send the same PUT, and a rename may take any time to send it.
- **With s3fs 1.97:** After `ls -lR`, it renamed a directory without a marker and left the file of its subdirectory, without any fault. It sent no listing for that, and only the two markers. `71a83a0` has the same result.
- **Also tried:** `rsync -rtu --delete` from a mount had deleted local files before [the fix for directories](s3fs-directory-is-absent.md). With it, an outage during any one of 16 requests deleted none.
- **Test:** `TestKnownIssueS3fsRenamesADirectoryWithoutAFile`.
