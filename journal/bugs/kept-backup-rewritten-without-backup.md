# A wipe rewrote a kept backup that had the only label of another copy

- **Found by:** A reading of the code, confirmed by a unit test. It was not shown on real processes.
- **Symptom:** A failed write destroys the label pages of two batches, so their common backup stays. A power failure during the next wipe in one batch then loses the labels of the other.
- **Cause:** A copy got no new backup if it had any slot outside the rewritten pages, although that slot was the destroyed one.
- **Fix:** Only the newest slot of a copy counts as intact.
- **Cost:** One more backup in that case.
- **Test:** `TestPowerFailureInTheRewriteOfAKeptBackupLosesNoOtherLabel`.
