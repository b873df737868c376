# The plaintext of an interrupted download stayed, and was imported

- **Found by:** Independent testing as an archivist.
- **Symptom:** After a document was replaced by a redacted one, `get` and `export` succeeded and left megabytes of the old version in a hidden file. `import` stored such a file, even in another collection.
- **Cause:** Only a download of chunks looked at the partial file. A killed `get` of any other document left `NAME.tmp-N`, which nothing removed. The walk of a tree knew no temporary name.
- **Fix:** Every `get` uses the partial file of its path. A download that completes, or finds its file up to date, removes that file, as does a `get` of a deleted document. `import` and `verify --against` skip temporary names with a warning, unless a bag lists the file.
- **Rejected:** An export that removed every unlocked partial file would undo the progress of another prefix's export into the same directory. It therefore keeps one for a day if it has no document of that path.
- **Cost:** A file with such a name must be renamed, or stored with `put`.
- **Test:** `TestCompletedDownloadLeavesNoPlaintextOfAnInterruptedOne`, `TestImportSkipsThePlaintextOfAnInterruptedDownload`.
