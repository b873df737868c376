# The retry of an undecided put was refused, together with its batch

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** A keyed put was uploading when its group lost its majority, and the recovery adopted it. Its retry from another process waited out its timeout, and got `overloaded`, which says that nothing changed. So did the other puts in its request.
- **Cause:** The ledger refused the whole PrepareStore for one undecided key. The client took that for an outdated position in its token.
- **Fix:** Only that item gets `outcome_unknown`, at once.
- **Cost:** None. Only a group whose witnesses are all upgraded has undecided keys.
- **Test:** `TestUndecidedKeyFailsOnlyItsOwnItem`.
