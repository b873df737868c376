# `export` published a truncated file, or another document's

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** With two overlapping exports, or a document named like a temporary file, the command exited with 0 beside a wrong file.
- **Cause:** The temporary name depended only on the path, and the rename published whatever had that name.
- **Fix:** Temporary names are random. An export that ends alone in its directory removes the files that killed ones left, except documents of such a name.
- **Cost:** One more listing of each directory.
- **Test:** `TestOverlappingExportsPublishOnlyCompleteFiles`, `TestExportKeepsADocumentThatIsNamedLikeATemporaryFile`.
- **Found in the first fix** by an independent tester: An export removed the live files of another below it, and removed leftovers only at its end, so a full disk stayed full. Each run now has an ID in its temporary names and locks a file. Leftovers of runs without a lock go before the first write to their directory. `TestExportKeepsTheTemporaryFilesOfARunningExportBelowIt`, `TestExportRemovesLeftoversBesideADocumentThatFails`.
