# `Last-Modified` went backwards

- **Found by:** An independent tester of the S3 gateway, on real processes. A reading of the first fix found the second cause.
- **Symptom:** A stale 304.
- **Cause:** A repeated stream kept the time of the first. So did a first stream that had waited for its group, for example during an election, or in a `BulkWriter`.
- **Fix:** Each further stream renews the time, and so does a first one that is prepared more than 1 s after the call. In a batch that applies only to unconditional writes, so a plain `import` pays nothing.
- **Cost:** The object is hashed and prepared again. The time still comes from the clock of the writer, so it orders the versions of two machines only as well as their clocks agree. The ETag is exact.
- **Test:** `TestDelayedPutIsNotDatedBeforeTheVersionThatItReplaces`.
