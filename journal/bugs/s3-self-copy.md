# A copy onto itself undid a later write

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** The old version returned.
- **Cause:** The store was unconditional.
- **Fix:** It requires the version that was read.
- **Cost:** A race gets 409.
- **Test:** `TestGatewayCopyOntoItselfUndoesNoWrite`.
