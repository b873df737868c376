# Placeholders made rclone delete intact documents

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** While a holder restarted, rclone deleted and overwrote its documents.
- **Cause:** The listing gave them the date 1970 and a wrong size, and HEAD failed.
- **Fix:** True date, a false ETag for each version, and HEAD 200 with `mtime` 1 ms early. Only a known loss changes the size. In trials on a mock, HEAD 503 made `move --update` delete a newer file, and the true ETag made `move` delete the original.
- **Cost:** Beside an unreachable holder, `aws s3 sync` and `rclone --size-only` now see no difference, and `rclone move --modify-window 1s` deletes the original. A larger shift of `mtime` was not tried.
- **Test:** `TestRcloneFindsAndRepairsLostDocuments`, `TestKnownIssueUnreachableDocumentHasItsTrueSize`.
