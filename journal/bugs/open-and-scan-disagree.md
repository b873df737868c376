# `Open` and `Scan` counted copies differently

- **Found by:** An independent tester, with `FuzzOpen`.
- **Symptom:** One label file had different numbers of copies in the two.
- **Cause:** Each had its own rule for telling a backup slot from another copy.
- **Fix:** Both compare one `copyIdentity`.
- **Cost:** None.
- **Test:** `FuzzOpen/duplicate_slots`.
