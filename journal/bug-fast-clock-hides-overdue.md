# A leader's fast clock hid an overdue document

- **Found by:** An independent tester of the operator's tools, as a lead. Real processes with shifted clocks confirmed it.
- **Symptom:** `status` and `audit` counted a document as overdue only late, by the offset of the clock that had dated its last move.
- **Cause:** `HeldSince` is on the clock of the leader that recorded it. The holder's clock could refute an overdue record, but not add one.
- **Fix:** A holder that has run for an epoch plus 60 s adds the copies that it finds overdue. It names them in its reply to the audit's probe, and `status` uses its count.
  A younger process would rely on its wall clock, which may have stepped across the restart.
- **Cost:** One appended field. The count in `status` can include an overdue bucket marker.
- **Still open:** For a holder that is unreachable, is cut off from its witnesses or has just restarted, only the record decides, as it does in the audit of an earlier release's peer. `TestKnownIssueFastClockOfAFormerLeaderHidesAnOverdueObject` shows that on the ledger.
- **Test:** `TestVerifyCopiesNamesCopiesThatTheProcessHasHeldForTooLong`, `TestHolderAddsOverdueDocumentsWhoseRecordsSeemRecent`.
