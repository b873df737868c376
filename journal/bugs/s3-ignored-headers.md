# An empty condition or copy source destroyed the object

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** The request ran as a plain PUT.
- **Cause:** Empty and unknown conditions counted as absent.
- **Fix:** Each write lists the conditions that it evaluates, and refuses all others.
- **Cost:** Such requests get 400 or 501.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`.
