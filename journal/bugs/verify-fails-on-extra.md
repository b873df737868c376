# `verify --against` failed on an extra document

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** A name below a file, or with a segment of 256 bytes, counted as failed.
- **Cause:** Only `ENOENT` meant "no file".
- **Fix:** `ENOTDIR` and `ENAMETOOLONG` do too.
- **Cost:** None.
- **Test:** `TestVerifyCountsANameThatNoFileCanHaveAsExtra`.
