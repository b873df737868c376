# Three deviations from S3

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** The CRT client could not upload in parts, `example.co.uk` was refused, and 416 preceded 412.
- **Cause:** The XML root, name rule and order of checks of gofakes3.
- **Fix:** The gateway does all three itself.
- **Cost:** None.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`.
