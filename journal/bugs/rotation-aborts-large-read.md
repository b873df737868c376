# A key rotation aborted the read of a large document

- **Found by:** Independent testing of the archivist's commands.
- **Symptom:** `get` to a pipe failed with "it was overwritten or deleted", although the contents were unchanged.
- **Cause:** The new version has other chunks, and the reader failed on any new version.
- **Fix:** It continues at its offset in the current version if that has the same size and keyed hash.
- **Cost:** None.
- **Test:** `TestReadOfALargeDocumentOutlastsAKeyRotationButNoOverwrite`
