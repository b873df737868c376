# Concurrent empty puts failed a precondition that nobody gave

- **Found by:** An independent tester of the command line and the Go package, on real processes.
- **Symptom:** 84 of 120 exited with `precondition_failed`.
- **Cause:** The guard against replacing bytes by nothing required the version that it had seen, and did not look again.
- **Fix:** It looks again until `--timeout`.
- **Cost:** None.
- **Test:** `TestEmptyPutsNeedNoForceToReplaceEmptyContents`.
