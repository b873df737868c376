# An interrupted put in a busy group stayed unresolved

- **Found by:** A lead of an independent tester of the Go package, then reproduced on real processes.
- **Symptom:** If a stream broke after its group had recorded 4,096 later writes, the put and every repetition with its token gave "outcome unknown". Nothing was lost, and the answer was true.
- **Cause:** The group had discarded the outcomes since the position in the token, so it could not exclude that the put was applied.
- **Fix:** A request has no outcome while its transfer is pending. Each replica remembers where its last 4,096 uncommitted stores ended, and the leader advances the token of a retry to that position before it proposes the entry. `Apply` is unchanged, so replicas of earlier releases reach the same state.
- **Rejected:** Answering for a pending transfer inside `Apply`, where releases would differ. Repeating PrepareStore during the stream, which costs an entry each time.
- **Second fix:** A repetition that came 4,096 writes after the end of the stream was still unresolved. An aborted store stays unapplied until a PrepareStore names its request or one of its keys. Each replica now watches for that, and until then the leader advances the token to the present.
- **Cost:** Up to 8,192 request IDs and keys for each replica, in memory only.
- **Still open:** A repetition that comes 4,096 writes after the replica has forgotten the abort. No bounded state decides every retry: of n puts, let any subset be applied and deleted, and the others aborted. Their clients have seen the same broken stream, and the records are the same, but each subset needs other answers, which takes n bits. The writes still count from the start of the put for another client, which has another request ID; after the leader has loaded a later snapshot; and for a batch with a key that was refused or cancelled, since another request may have applied it.
- **Test:** `TestInterruptedPutThatOutlastsTheRetainedOutcomesIsResolved`, `TestRetryAfterDiscardedOutcomesIsAcceptedOnlyIfNothingWasApplied`, `TestLateRetryOfAnAbortedStoreIsAcceptedOnlyIfNothingWasApplied` and `TestKnownIssueLateRetryOfAnInterruptedStoreStaysUnresolved`.
