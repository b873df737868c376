# A leader's fast clock hid an overdue document

- **Found by:** An independent tester of the operator's tools, as a lead. Real processes with shifted clocks confirmed it.
- **Symptom:** `status` and `audit` counted a document as overdue only late, by the offset of the clock that had dated its last move.
- **Cause:** `HeldSince` is on the clock of the leader that recorded it. The holder's clock could refute an overdue record, but not add one.
- **Fix:** A holder that has run for an epoch plus 60 s adds the copies that it finds overdue. It names them in its reply to the audit's probe, and `status` uses its count.
  A younger process would rely on its wall clock, which may have stepped across the restart.
- **Second fix:** That left out a holder that is unreachable, is cut off from its witnesses or has just restarted. Each replica now notes on its monotonic clock when it learned of a hold.
  The time since then is a lower bound of the hold duration, so it can add an overdue document, but no false one. Followers measure too, so an election loses nothing.
- **Third fix:** A holder that is cut off from its witnesses adds its old copies too. It cannot know which are obsolete, so `status` subtracts its surplus of copies over records. The audit asks only for recorded ones.
  In a partial survey that subtraction [counted on-time documents](unavailable-group-makes-others-overdue.md), and was undone.
- **Rejected:** Counting every record that is dated in the future as overdue. Under a leader whose clock is behind, that is every record.
- **Cost:** Four appended fields, and 8 bytes of memory for each batch. The count in `status` can include an overdue bucket marker.
- **Still open:** A leader that has restarted or loaded a snapshot measures from then on. If the holder adds nothing either, the report comes up to an epoch plus 60 s late. A leader of an earlier release measures nothing.
- **Why no rule closes it:** After both have restarted, only the dates on their disks remain. Let the holder's say 0:00 and the record 1:00, and let all clocks now agree on 1:01. Either the leader was an hour ahead, and the hold has lasted 61 minutes,
  or the holder was an hour behind, and it has lasted one. The disks and clocks are the same, so any verdict is wrong in one case.
  A running holder that answers nobody gives no more evidence than a stopped one, and its documents are reported as stranded meanwhile.
  The proof assumes that every witness has restarted. A follower that kept running has a measurement, but no message carries it to the leader, and none was built.
- **Test:** `TestVerifyCopiesNamesCopiesThatTheProcessHasHeldForTooLong`, `TestHolderAddsOverdueDocumentsWhoseRecordsSeemRecent`, `TestFastClockOfAFormerLeaderHidesNoOverdueObject`, `TestReplicaMeasuresAHoldThatIsDatedInTheFuture`,
  `TestHolderThatIsCutOffFromItsWitnessesNamesItsOverdueCopy`, `TestCutOffHolderAddsOnlyOverdueCopiesThatMustBeRecorded`, `TestKnownIssueFastClockOfAFormerLeaderHidesAnOverdueObject`.
