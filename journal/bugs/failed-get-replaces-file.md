# `get` failed after it had replaced its file

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** In a directory without read permission, or with a full stdout, the exit code was 1 and the old contents were gone.
- **Cause:** The fsync of the directory and the report followed the rename.
- **Fix:** Neither a directory that may not be opened nor a report that cannot be printed fails the command. An I/O error of that last fsync still does, because the new file may not be durable.
- **Cost:** None.
- **Test:** `TestGetThatReplacedItsFileSucceeds`.
