# Saving a kept copy failed if it had just moved

- **Found by:** An independent tester of the recovery, in 3 of 42 runs on real processes.
- **Symptom:** `recover-group --save` failed with `superseded`.
- **Cause:** [Kept copies now rotate](kept-copies-never-rotate.md), and the command asked only the holder in its listing.
- **Fix:** After a failure it asks the group for the copy, and follows up to seven handoffs.
- **Cost:** None.
- **Test:** `TestKeptCopyIsSavedAfterItsHandoff`.
