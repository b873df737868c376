# An abandoned upload made `status` and `audit` report lost documents

- **Found by:** Independent testing of large documents.
- **Symptom:** After the holder of some of its chunks was revoked or switched off, `status` failed and `audit` exited with 1, for a day. No command could name or remove anything.
- **Cause:** Both counted every chunk record.
- **Fix:** A leader's status names its open uploads, and counts by holder the chunks that are in one or released. `status` takes those out of the lost and stranded counts, and `audit` skips the open uploads. They still count as copies on their holders.
- **Cost:** Two fields appended to `ChunkStatus`. A leader of an earlier release omits them, and its chunks count as before.
- **Test:** `TestChunksOfAnOpenUploadAreNoLostDocuments`.
