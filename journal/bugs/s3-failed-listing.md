# rclone overwrote documents after a failed listing

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** Even `--ignore-existing` overwrote.
- **Cause:** rclone takes a failed listing for an empty one.
- **Fix:** That client may only create objects under the prefix until it lists it.
- **Cost:** Overwrites get 409 meanwhile.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`.
- **Still open:** The listing of a second rclone on the same machine ends the guard. Its requests equal those of the first one's retry, which must end it, and [identifying the process](s3-failed-head-dates-document-now.md) failed. `TestKnownIssueGatewayForgetsAFailedListing`. A restart has [its own rule](s3-restart-forgets-guards.md).
