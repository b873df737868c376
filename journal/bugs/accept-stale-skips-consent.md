# `--accept-stale` started a recovery without `--accept-lost-writes`

**Found by** an independent tester of the operator's commands, on real processes.

**How it showed.** Two of three voters acknowledged an `rm` and died. `recover-group --accept-stale` started a generation, and after their revocation the deleted document was served for good.

**Cause.** The check counted only the voters that were retired, emptied or disqualified, and a recovery that has begun never checks again.

**Fix.** Every voter that is not alive counts. A generation is planned only without a living majority, so each needs the flag.

**Cost.** Scripts that pass only `--accept-stale` need both flags.

**Test.** `TestStaleRecoveryStartsOnlyIfLostWritesAreAccepted`.
