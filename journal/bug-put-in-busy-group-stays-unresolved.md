# An interrupted put in a busy group stays unresolved (open)

- **Found by:** A lead of an independent tester of the Go package, then reproduced on real processes.
- **Symptom:** If a stream breaks after its group has recorded 4,096 later writes, the put and every repetition with its token give "outcome unknown". Nothing is lost, and the answer is true.
- **Cause:** The group has discarded the outcomes since the position in the token, so it cannot exclude that the put was applied.
- **Considered, not built:** The ledger could answer for a transfer that is still pending, but replicas of different releases would then apply one entry differently, and a broken stream is soon aborted anyway. The record decides only if the name has an older version: an absent name may have been stored and deleted. Repeating PrepareStore during the stream would advance the position, but costs a log entry each time, and two attempts with one key would cancel each other.
- **Test:** `TestKnownIssueInterruptedPutInABusyGroupStaysUnresolved`.
