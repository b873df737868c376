# A recovery answered "not found" for documents that it had found

- **Found by:** An independent tester of the fix for foreign copies, on real processes.
- **Symptom:** Restored witnesses accepted 8 stores before a holder stopped their group. The recovery reported 13 objects as adopted, but `get` of the 5 earlier documents exited with 3.
- **Cause:** The survivors' silence about a version below their last store withholds it, because they may have deleted it. A ledger answered "not found" beside a withheld version.
- **Fix:** A ledger refuses a read of an object without a record while it keeps a copy that may be from another history, and that no known delete withholds. A store or a discard ends that. No log entry changes its effect.
- **Cost:** After such a recovery, a deleted document whose copy was not yet wiped is refused until that copy is discarded.
- **Later:** [Listings and writes](listing-omits-kept-lost-store.md) follow the same rule, and [a delete ends it](deleted-name-stays-refused.md). `adopted_count` includes kept copies.
- **Related:** A holder on `71a83a0` compares the version of a kept read with its label, so it refuses the alias of a second content (`TestKnownIssueSecondContentIsNotSavedFromAnEarlierRelease`). Its upgrade ends that.
- **Test:** `TestLostStoreThatARecoveryOnlyKeepsIsRefusedUntilItsDiscard`.
