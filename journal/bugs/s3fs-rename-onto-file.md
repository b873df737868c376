# s3fs could not rename onto an existing file

- **Found by:** A developer, by running fault-free commands of each S3 client through a tracing proxy.
- **Symptom:** `mv new old` in a healthy archive failed with EIO, after five retries.
- **Cause:** A regression of [the refused fallback lookups](s3fs-append-replaces-document.md). s3fs lists `old/` to check that the destination is no directory with entries, and that got 503.
- **Fix:** Only a page with entries is refused. An empty one cannot make s3fs take the file for a directory.
- **Cost:** None.
- **Test:** `TestGatewayLetsS3fsRenameOntoAFile`.
