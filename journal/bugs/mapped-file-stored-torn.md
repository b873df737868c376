# `put` and `import` stored a torn file that changed through a memory mapping

- **Found by:** An independent tester of the command line, with a counter at both ends of a mapped file.
- **Symptom:** The exit code was 0, and the document was a state that the file never had.
- **Cause:** Only the size and modification time were compared. A store to a dirty mapped page changes neither.
- **Fix:** The file is read a second time before anything is sent, and the hashes of both reads must agree. If they do, the file had those bytes between the reads, unless a writer changed bytes and restored them in step with both.
- **Rejected:** An fsync before the read, which makes the next store update the time. It does so neither on tmpfs nor on every platform.
- **Cost:** A second read, usually from the page cache.
- **Test:** `TestFileThatChangesThroughAMappingIsNotStored`, `TestPutStoresTheRestOfAFileOnStdin`.
- **Found in the first fix** by an independent tester: The new reader did not tell its size, so `import` reserved 64 MiB for each file above 1 MiB, and took 1.6 to 1.9 times as long. `TestBulkWriterKnowsTheSizeOfAnImportedFile`.
