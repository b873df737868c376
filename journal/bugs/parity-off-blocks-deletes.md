# Deletes failed for an epoch after `parity=off`

- **Found by:** Independent testing of the administrator's commands.
- **Symptom:** Each waited for a fill that never started.
- **Cause:** Fills ended at once, and the stripes were removed only an epoch later.
- **Fix:** The leader logs the setting in the policy of the ledger, which then delays no write. A leader that was elected after the order waits 10 s first. The first version waited a minute, and failed in 3 of 12 runs, because a new archive moves its leaders.
- **Test:** `TestDeletesNeedNoParityOnceItIsOff`.
