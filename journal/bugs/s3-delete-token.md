# The token of a delete replayed a failure

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** "Not found" for a document that exists.
- **Cause:** The recorded failure answered every later call.
- **Fix:** A token follows a sequence of request IDs past recorded failures.
- **Cost:** `Outcome.IsRepeated` is appended. An older leader still replays the failure to another process.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`, `TestDeleteTokenReplaysNoFailure`.
