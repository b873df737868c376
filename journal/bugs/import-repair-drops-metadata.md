# The repair by `import` dropped the metadata of a document

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** `Content-Type` and `x-amz-meta-*` outlasted the loss of the copy, but not its repair.
- **Cause:** The store had only the time of the file.
- **Fix:** A repair with the same contents retains the type, ETag, checksums and metadata of the record.
- **Cost:** It records the file's time only if the document had no metadata. `--force` reads no record, and so retains nothing.
- **Test:** `TestImportRepairsADocumentWithItsAttributes`.
