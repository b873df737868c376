# A damaged label leaked space at each restart

- **Found by:** A reading of the code.
- **Symptom:** The idle pages of each run stayed allocated for as long as one label was damaged.
- **Cause:** Every start sets all unlabelled space aside, and a damaged label prevents its release.
- **Fix:** A store with a damaged label keeps no idle pages.
- **Cost:** Such a store allocates blocks for each batch.
- **Test:** `TestRestartsBesideADamagedLabelLeakNoSpace`.
