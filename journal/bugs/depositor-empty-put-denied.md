# A depositor could not repeat an empty put

- **Found by:** An independent tester of the command line and the Go package, on real processes.
- **Symptom:** The second `put` was denied, although the contents were identical.
- **Cause:** The guard against replacing bytes by nothing added a precondition, which excludes the comparison.
- **Fix:** A depositor replaces nothing, so it needs no guard.
- **Cost:** None.
- **Test:** `TestEmptyPutsNeedNoForceToReplaceEmptyContents`.
