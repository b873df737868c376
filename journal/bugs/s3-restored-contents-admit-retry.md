# boto3 joined two versions if an overwrite restored earlier contents

- **Found by:** An independent tester of the gateway's guard for downloads, on real processes.
- **Symptom:** boto3 downloaded A. Its later download of B broke while A was stored again, and it succeeded with parts of both.
- **Cause:** The gateway admitted a retry for any ETag that it had ever described to that client. rclone's resumed ranges had the same gap.
- **Fix:** Only the latest description of each name counts. A listing's entries carry their versions, so that a page of an old snapshot displaces no later description. Comparing versions instead of ETags would have refused a mount's reads after a `touch`.
- **Cost:** 8 bytes for each entry of a listing, and 16 for each description.
- **Test:** `TestRestoredContentsAdmitNoRetryOfADownload`. `TestDescriptionOutlastsAStalePageAndAnIdenticalStore` covers what must still pass.
