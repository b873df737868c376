# s3fs replaced documents by zeros

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** `truncate(2)` zeroed the whole document, without any fault. With `use_cache`, so did an append after a failed rename.
- **Cause:** s3fs 1.90 stores a sparse local file that it has never filled: it sends no GET.
- **Fix:** A store by s3fs gets 409 if every byte that remains of the document would become zero. A program that rewrites a file empties it first. Refusing only contents that are all zeros failed: the shell ignored the error, and the next flush had the zeros and the appended line.
- **Cost:** `truncate(2)` fails with EIO; `ftruncate(2)` works. A file cannot be zeroed in place. A store that begins with a zero costs one more lookup.
- **A regression:** A tester could not rename a large file with leading zeros onto a small one. A copy in parts is now exempt, like any other copy.
- **Still open:** With `use_cache`, after either call, s3fs reads zeros without a GET. An edit in place then stores them, and is the request that a deliberate edit would send. `TestKnownIssueS3fsStoresAnEditOfAZeroedCacheFile` replays it.
- **Also after a successful rename:** A further tester renamed an unread file of 1,000 bytes with `use_cache`, without any fault. It was read as zeros, and an edit of 4 bytes stored 996 of them (3 of 3 runs). s3fs does the same against `rclone serve s3`. Only the documentation changed.
- **Test:** `TestGatewayLetsS3fsZeroNoDocument`.
