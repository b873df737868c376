# `restic init` replaced the configuration of a repository

- **Found by:** An independent tester of the S3 gateway, on real processes with restic 0.14.
- **Symptom:** During a majority outage, `restic init` on an existing repository exited with 0. The repository no longer opened.
- **Cause:** restic takes a failed HeadObject for an absence, and the guard named only rclone and s3fs.
- **Fix:** The guard applies to every client that is not known to report the failure, which leaves out only Amazon's SDKs and CLI.
- **Cost:** Other clients must repeat a failed HeadObject before they overwrite that key.
- **Test:** `TestFailedLookupOutlastsIdleTime`.
