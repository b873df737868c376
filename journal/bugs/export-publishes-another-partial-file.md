# `export` published the truncated file of another run

- **Found by:** Independent testing of large documents.
- **Symptom:** A suspended export resumed, renamed a second export's incomplete file to the document's name, and exited with 0.
- **Cause:** The second export removed the first one's partial file by its age, although it was locked, and created one of the same name. The first renamed by name.
- **Fix:** A temporary file is removed only under its lock. `get` and `export` check just before the rename that the name still has their file, because a user may delete it too.
- **Cost:** A leftover that the user may not open stays.
- **Test:** `TestExportKeepsTheOldPartialFileOfARunningDownload`, `TestDownloadPublishesNoFileThatHasReplacedItsPartialFile`.
