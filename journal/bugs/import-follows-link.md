# `import` followed a link that replaced a file

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** Documents got the contents of a file outside the directory.
- **Cause:** The type was checked in the walk, and the file was opened much later.
- **Fix:** After the open, the path must have no link and name the opened file.
- **Cost:** One `lstat` for each part of a path.
- **Test:** `TestImportFollowsNoLinkThatReplacesAFileAfterTheWalk`.
