# `export` wrote two documents to one file

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** A link `latest -> 1974` in the output directory gave two names one file, and the exit code was 0.
- **Cause:** `os.Root` follows links that stay inside it.
- **Fix:** `export` follows no link below its directory, as `import` does. Tracking the resolved paths instead would need memory for every document.
- **Cost:** Documents below such a link fail, even without a rival.
- **Test:** `TestExportWritesNoTwoDocumentsToOneFile`.
