# `history` showed epoch 1 as 999999999 after a recovery

- **Found by:** Independent testing of placement.
- **Symptom:** The tenures from before a recovery had numbers that never existed.
- **Cause:** The client counted back from the current epoch, across the jump at which a generation begins. The record has no earlier number.
- **Fix:** It stops at the first epoch of a generation.
- **Cost:** Up to three holders from before a recovery are not shown.
- **Test:** `TestHistoryInventsNoEpochBeforeARecovery`
