# `audit` and `status` called fresh documents overdue

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** It happened after a change of leader, beside a clock that was ahead.
- **Cause:** The age of a record compares the clocks of two leaders. `ListSlowHolders` likewise compared a start time with the local clock.
- **Fix:** A holder that answers must confirm on its own clock that it has an overdue copy. `PeerStatus` has the time of its peer.
- **Cost:** One status request for each suspected holder in an audit.
- **Test:** `TestOverdueRecordNeedsTheClockOfItsHolder`, `TestVerdictSeparatesLostStrandedAndSlowDocuments`.
