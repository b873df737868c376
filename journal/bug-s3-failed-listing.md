# rclone overwrote documents after a failed listing

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** Even `--ignore-existing` overwrote.
- **Cause:** rclone takes a failed listing for an empty one.
- **Fix:** That client may only create objects under the prefix until it lists it.
- **Cost:** Overwrites get 409 meanwhile.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`.
- **Still open:** A gateway that was down, or has restarted since, does not know of the failure. A file would cover only the restart. Requiring a listing or HEAD before each overwrite would cover both, but `rclone rcat` and `--no-check-dest` send the same bare PUT, and could never overwrite. The listing of a second rclone on the same machine also ends the guard, because it looks like the first one's retry. `TestKnownIssueGatewayForgetsAFailedListing`.
