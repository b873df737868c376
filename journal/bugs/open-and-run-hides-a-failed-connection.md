# OpenAndRun returned nil after its connection had failed

- **Found by:** An independent reading of the documented promises.
- **Symptom:** If `run` only logged its failures, the error of Open was lost.
- **Cause:** The result of connecting was read only after an error of `run`.
- **Fix:** After `run`, the client stops connecting, and returns any earlier failure.
- **Cost:** None.
- **Test:** `TestOpenAndRunReportsAFailedConnectionThatRunIgnores`.
