# An acknowledged write was lost with its holder

- **Found by:** The simulator, and one document of the run on 12,000 peers.
- **Symptom:** `put`, the Go package and S3 reported success for a version with one copy. Its holder's loss within the next seconds, or minutes under load, destroyed it. `rclone move` had deleted the source by then.
- **Cause:** Only `import` and `put --wait-protected` waited for parity, and `import` exited with 0 whenever a group reported an obstacle.
- **Fix:** [Every write waits](../confirmed-writes.md), and so do its retries and rclone's lookup of an unprotected version.
- **Cost:** A lone put takes five to seven times as long, and 64 writers reach a fifth to a thirteenth of their rate. A write fails while its parity cannot be placed.
- **Limit:** The wait alone still let [a failed overwrite lose the previous version](unconfirmed-overwrite-loses-the-previous-version.md).
- **Test:** `TestWriteSurvivesItsHolderOnceItReportsSuccess` and the others of `test/e2e/parity/confirmation_test.go`; `TestConfirmedVersionSurvivesItsHolder`.
