# Rotation and clean stops made the loss of one holder fatal

- **Found by:** Independent testing of parity.
- **Symptom:** On 12 peers, five or six of seven holders stopped cleanly. The loss of a remaining one then destroyed 5 to 119 confirmed documents in 5 of 9 runs, although every other peer returned. Killed peers lost nothing.
- **Cause:** A document that found no receiver at a tolerance of 1 went to any receiver, unchecked. That dropped the check of the remaining shards together with that of the available ones.
- **Fix:** Only an evacuation or a rescue is unchecked. Any other handoff must leave enough remaining shards off its receiver, or the document stays, also at a stop. `status` reports `rotation_waits`, and the leader does not take that holder for failing.
  A batch whose reachable receivers are all refused pauses for up to 20 s. Rows had asked the group again every 2 s: 2,300 requests a minute for 92 rows.
- **Cost:** With two running holders, documents become overdue. A stopping peer keeps some, which are then read through parity or not at all.
- **Test:** `TestCleanStopsMakeNoHolderFatal`, `TestRotationWaitsOnlyWhileEveryReceiverIsFatal`, `TestDangerSendsDocumentsToAFatalReceiver`.
