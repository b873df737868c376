# The new metadata of a depositor was dropped

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** The PUT got 200.
- **Cause:** Only the contents were compared.
- **Fix:** Content type and metadata are compared too.
- **Cost:** Such a PUT gets 403.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`.
