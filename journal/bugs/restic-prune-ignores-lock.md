# `restic prune` deleted the packs of a running backup

- **Found by:** An independent tester of the S3 gateway and a developer, separately, on real processes with restic 0.14.
- **Symptom:** While the holder of the backup's lock was away, `prune` and the backup both exited with 0. The snapshot could not be restored.
- **Cause:** restic 0.14 ignores a lock that it lists but cannot read.
- **Fix:** A listing of a directory `locks/` gets 503 if an unreadable key in it has 64 hexadecimal digits. restic reports that failure.
- **Cost:** restic cannot lock the repository until that holder returns, or the lock is deleted with `custody rm`.
- **Also tried:** `prune` beside an unreadable index, snapshot, configuration or pack. It failed unless it did not need that pack, and `check --read-data` passed afterwards each time.
- **Test:** `TestGatewayListsNoUnreadableLockOfRestic`.
