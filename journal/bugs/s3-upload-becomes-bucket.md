# An upload ran as CreateBucket

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** A virtual-hosted PUT got 200 and stored nothing.
- **Cause:** The key was taken for a bucket, and the body ignored.
- **Fix:** CreateBucket refuses the body or headers of an upload. A host name that begins with a bucket is refused.
- **Cost:** Such a name of the gateway itself needs `--hostname`.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`, `TestGatewayRefusesPartlyUnderstoodWrites`, `TestGatewayAcceptsItsOwnHostName`.
