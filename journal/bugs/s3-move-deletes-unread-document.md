# `rclone move --update` deleted a newer document unread

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** A move from the archive deleted the only copy of a document whose holder was restarting or could be salvaged, and exited with 0. `71a83a0` did not.
- **Cause:** The placeholder's early `mtime`, which protects originals in a move to the archive, made the older local file seem newer. No false time is safe in both directions.
- **Fix:** The gateway [refuses a delete that follows a placeholder](s3-placeholder-fails-upload.md), until rclone has seen the true values. A limit of 2 minutes failed: with `--check-first --order-by`, rclone defers its deletes.
- **Cost:** `rclone deletefile` cannot remove an unreadable document, because it sends a HEAD first. `custody rm` can.
- **Test:** `TestGatewayRefusesADeleteThatItsPlaceholderCaused`, `TestPlaceholderBlocksADeleteUntilTheCallerHasTheTrueValues`.
