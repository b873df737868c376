# A salvaged peer was not safe until an unrelated recovery had finished

- **Found by:** The promise checker, after [the rule for bytes without a label](stale-label-page-loses-its-bytes.md).
- **Symptom:** Two killed and revoked peers kept such bytes after their salvage, and `danger --wait` exited with 4.
- **Cause:** A recovering group made every peer keep them, because it may still adopt a copy. It waits for `--accept-loss`, which follows the salvages.
- **Fix:** A recovery asks no revoked peer. That keeps its bytes only while a record or kept version names it, or a survivor's ledger is awaited.
- **Cost:** A revoked peer that misreads the label of an unrecorded copy erases its bytes before the end of the recovery instead of after it.
- **Test:** `TestEmptiedPeerIsSafeAfterItsRevocationDuringARecovery`.
