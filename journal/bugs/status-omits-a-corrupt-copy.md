# `status` said "healthy" beside a corrupt document that `stat` had seen

- **Found by:** An independent tester of the dashboard, in a browser.
- **Symptom:** `stat` and `audit` reported the damage, and `audit` called it `missing`.
- **Cause:** A failed check of a copy was answered to the client, but not reported to the group.
- **Fix:** The holder reports a failed check of a current copy. `audit` separates corrupt from missing.
- **Cost:** None.
- **Test:** `TestStatusCountsACorruptCopyThatStatHasSeen`.
