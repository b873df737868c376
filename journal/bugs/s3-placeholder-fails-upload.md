# rclone deleted an upload whose holder restarted just afterwards

- **Found by:** An independent tester of the S3 gateway's fixes, on real processes. Another broke the first fix in three ways.
- **Symptom:** "Corrupted on transfer", and both versions of the key were gone. The local file stayed.
- **Cause:** A side effect of the placeholders: rclone verifies each store by HEAD, got the false ETag, and deleted what it took for a corrupt copy.
- **First fix, withdrawn:** For 2 minutes, the first HEAD of a version by the rclone that stored it got the true values.
  rclone sends no HEAD after it sets an `mtime`, so the next run got them beside a dead holder, and `rclone move` deleted the original.
  A longer outage outlasted the 2 minutes. And `rclone mount` compared a copy with the cached placeholder of its source, so a rename deleted its destination.
- **Fix:** HEAD never hides damage. The gateway refuses the delete instead, after a HEAD by rclone that returned a placeholder, or that verified a copy whose source had had one.
- **Cost:** rclone reports the transfer as failed and repeats it. A table of up to 65,536 names. If the gateway also restarts in between, rclone still deletes the new object, reports it, and keeps its source.
- **Test:** `TestGatewayRefusesADeleteThatItsPlaceholderCaused`. `TestPlaceholderDoesNotEnterStoredMetadata` required the true values of the first fix, and now requires the placeholder.
