# A slow HeadObject let rclone join two versions

- **Found by:** A reading of the code, then shown on real processes.
- **Symptom:** A HeadObject of A waited for a paused holder. B was stored, and `rclone cat` began to read it. A was stored again, and the connection broke. rclone printed half of each and exited with 0 (3 of 3 runs; 0 of 3 with the fix).
- **Cause:** The call that ended last set [the description](s3-restored-contents-admit-retry.md), even if its version was older.
- **Fix:** If a later version with another ETag was described during a call, neither matches until the next lookup. Keeping the later one would admit the resumption of a slow download of the older one. Versions alone do not decide, because a recovery can lower them.
- **Cost:** 8 bytes for each description.
- **Test:** `TestOvertakenLookupAdmitsNeitherVersion`.
