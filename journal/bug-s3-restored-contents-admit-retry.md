# boto3 joins two versions if an overwrite restores earlier contents (open)

- **Found by:** An independent tester of the gateway's guard for downloads, on real processes.
- **Symptom:** boto3 downloaded A. Its later download of B broke while A was stored again, and it succeeded with parts of both.
- **Cause:** The gateway admits a retry for any ETag that it has described to that client. By reading, rclone's resumed ranges have the same gap.
- **Open:** No fix was built. The guard could compare versions instead of ETags, but a listing's entries do not carry them.
- **Test:** `TestKnownIssueRestoredContentsAdmitTheRetryOfADownload`.
