# An aborted upload replaced the object

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** The abort succeeded and the completion applied.
- **Cause:** They did not exclude each other.
- **Fix:** They run one at a time, after any unknown outcome is resolved.
- **Cost:** An abort may wait.
- **Test:** `TestGatewayAppliesEitherTheAbortOrTheCompletion`.
