# rclone deleted an upload whose holder restarted just afterwards

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes.
- **Symptom:** "Corrupted on transfer", and both versions of the key were gone. The local file stayed.
- **Cause:** A side effect of the placeholders: rclone verifies each upload by HEAD, got the false ETag, and deleted what it took for a corrupt copy.
- **Fix:** The first HEAD of a version by the rclone that stored it gets the true values, unless the document is known to be lost. The store itself was the holder's confirmation. A 503 instead would make another run take the time for now.
- **Cost:** A table of up to 65,536 stores. If the gateway also restarts between the PUT and the HEAD, rclone still deletes the upload, reports it, and keeps its file.
- **Test:** `TestPlaceholderNeitherFailsAnUploadNorEntersStoredMetadata`.
