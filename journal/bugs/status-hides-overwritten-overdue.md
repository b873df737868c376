# `status` missed an overdue document that `audit` reported

- **Found by:** An independent tester of recent fixes, on real processes.
- **Symptom:** A document that was overwritten every 19 s stayed on one holder, and `status` counted none as overdue.
- **Cause:** `status` let the holder's own clock refute an overdue record, but an overwrite restarts that clock. Only `audit` had the exception.
- **Fix:** A leader counts the overdue documents that were not overwritten, and the holder can refute only those. `audit` applies the same rule to each document.
- **Cost:** One appended field. A leader of an earlier release omits it, so a clock offset can still make its documents look overdue.
- **Test:** `TestHolderCannotRefuteAnOverdueDocumentThatWasOverwritten`, `TestOverwriteOnSameHolderKeepsDeadline`.
