# A recovery adopted a chunk that its upload had discarded

- **Found by:** The simulator, in `TestChunkSeeds`.
- **Symptom:** The chunk counted as a part of its document for good. It could hide the loss of a listed chunk from `status`, and its own loss made the document look stranded.
- **Cause:** A label names the upload, and the ledger has only the number of a manifest's chunks. Their indexes are encrypted.
- **Fix:** After a finished recovery, the command reads each inherited manifest, and sends its indexes in `TrimUpload` if the group records others. That needs format version 2.
- **Cost:** Each `recover-group` lists a rebuilt group that has chunks, and reads its inherited manifests. A surplus chunk stays while the recovery awaits a peer, and after a later salvage until the next run.
- **Test:** `TestRecoveryRemovesAChunkThatItsUploadHadDiscarded`, `TestTrimEndsOnlyTheUnlistedChunksOfTheRecordedManifest`
