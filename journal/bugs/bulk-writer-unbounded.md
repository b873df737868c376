# `BulkWriter` exceeded its bound on memory and temporary files

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** Slow callbacks let the heap grow with the job, and an import of 32 files of 32 MiB filled a temporary directory of 384 MiB.
- **Cause:** Capacity was taken after a document was spooled, and released before its callback.
- **Fix:** One budget of 128 MiB covers a document from its second MiB until its batch's last callback.
- **Cost:** At most two documents above 64 MiB are under way, instead of four.
- **Test:** `TestBulkWriterKeepsItsBoundWhileCallbacksWait`.
