# rclone joined two versions of a large document

- **Found by:** Independent testing of large documents.
- **Symptom:** `rclone copy` exited with 0, and its file had 64 MiB of the new version and 192 MiB of the old one.
- **Cause:** The gateway started a held response again after an overwrite, also for a range. The check of the version that rclone had looked up exempted every read from offset 0.
- **Fix:** An unconditional range whose version ends during its read gets 412, for every client, unless it covered the whole version. A 503 would be repeated, and so return the new version. Every range of rclone must match its last lookup.
- **Cost:** `rclone mount` gets 412 for the start of an overwritten file too, until it lists the directory again.
- **Test:** `TestDelayedRangeIsNotServedFromALaterVersion`, `TestRcloneGetsNoFirstRangeOfAnotherVersion`.
