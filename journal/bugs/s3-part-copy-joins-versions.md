# A multipart copy joined two versions of its source

- **Found by:** Independent testing of the clients.
- **Symptom:** `rclone copyto` beside an overwrite stored 16 MiB of the old version and 32 MiB of the new one, and exited with 0.
- **Cause:** Only s3fs, and a copy onto its own source, had the version of a part checked.
- **Fix:** An upload remembers the ETag of each source, which a key rotation keeps, and refuses a part from another one unless the request names it by a condition. rclone also gets 412 for a version other than the one that it has looked up.
- **Cost:** Such a copy must start again.
- **Test:** `TestMultipartCopyJoinsNoVersionsOfItsSource`.
