# `import` stored a file that was being saved

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** The document had a prefix or a mixture of two versions, and the exit code was 0.
- **Cause:** Nothing compared the file before and after its read.
- **Fix:** `import`, `put` and every comparison fail if the size or modification time has changed. A writer that pauses for the whole read cannot be seen.
- **Cost:** None.
- **Test:** `TestFileThatChangesDuringItsReadIsNotStored`.
- **Found in the first fix** by an independent tester: A file on stdin was not checked, and now is. A store to a mapped page that is already dirty changes no time: see [mapped-file-stored-torn.md](mapped-file-stored-torn.md).
