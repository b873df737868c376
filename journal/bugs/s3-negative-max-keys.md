# A negative `max-keys` listed nothing

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** `sync --delete` deleted originals.
- **Cause:** gofakes3 answers it with an empty page.
- **Fix:** It gets 400.
- **Cost:** None.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`.
