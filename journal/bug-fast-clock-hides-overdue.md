# A former leader's fast clock hides an overdue document (open)

- **Found by:** An independent tester of the operator's tools, as a lead. A test of the ledger confirmed it; it was not run on real processes.
- **Symptom:** `status` and `audit` count a document as overdue only late, by the offset between the two leaders' clocks. Its handoff follows the holder's own clock.
- **Cause:** `HeldSince` is on the clock of the leader that recorded it. The holder's clock can refute an overdue record, but not add one.
- **Open:** No fix was built. A holder reports only its oldest hold over all groups, so `audit` could not tell which document that is.
- **Test:** `TestKnownIssueFastClockOfAFormerLeaderHidesAnOverdueObject`.
