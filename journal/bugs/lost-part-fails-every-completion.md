# A lost chunk failed `import`, and every completion of its S3 upload

- **Found by:** Independent testing of the clients.
- **Symptom:** If a holder died within seconds of its chunk, `import` exited with 4. Each CompleteMultipartUpload got 503, which named no part and invited a retry that could not succeed.
- **Cause:** A chunk has one copy until parity follows. Only `Put` read its file again, and the gateway took a repeated part for the one that it had read back.
- **Fix:** `BulkWriter` rewinds too. The completion gets `InvalidPart` with the numbers, and the next one uses the repeated parts.
- **Cost:** A part is still answered before its parity, because a stripe of a few chunks costs 2.75 times their size. The aws CLI repeats no single part, so it fails at the first completion.
- **Test:** `TestImportOfALargeFileSendsALostChunkAgain`, `TestCompletionNamesAPartWhoseChunkIsLost`.
