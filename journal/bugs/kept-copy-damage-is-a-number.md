# `recover-group --json` printed a damage as a number

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** A kept copy had `"damage":17`, whereas every other command prints a name. So did the copies of `revoke --dry-run`.
- **Cause:** The report had the protocol's code.
- **Fix:** It has the name of the code.
- **Cost:** None.
- **Test:** `TestRecoverGroupMarksAKeptVersionThatNoDiskHas`.
