# A `put` that did not fit kept the archive full

- **Found by:** Independent testing of large documents.
- **Symptom:** Its chunks stayed for a day after each attempt, and no command listed or removed them.
- **Cause:** The upload of a file stayed open after any refusal, so that a repetition could resume it.
- **Fix:** The client ends it if no peer accepts a chunk, or parity has no space. It stays open if a receiver with space has failed.
- **Cost:** After the archive has grown, the upload starts again from its first byte. So it does if every peer was paused for a whole timeout.
- **Test:** `TestUploadThatDoesNotFitLeavesNoChunk`.
