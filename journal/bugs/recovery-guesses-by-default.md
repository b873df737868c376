# A recovery undid acknowledged writes without being asked to

**Found by** a reading of the documented limits, and then by an independent tester on real processes.

**How it showed.** The far side of a split acknowledged a delete and an overwrite, and was revoked. `recover-group` without any flag served the deleted
and the overwritten document again, and exited with 0. Revoked witnesses that were cut off with a client also kept answering it.

**Cause.** `decideVersions` serves any label that no survivor contradicts. The command made that guess for the administrator.

**No rule can do better.** Take two executions. In the first, the lost voters commit a delete that reaches no other disk. In the second, they stay idle.
Every surviving disk is the same in both. Serving the document is wrong in the first, and "not found" is wrong in the second. Only a refusal is right in both.

**Fix.** `checkLostWritesAreAccepted` counts the voters that are retired, emptied or disqualified. If the others are no majority, the run changes nothing without
`--accept-lost-writes`. Exactly half count as too many: the rest then have every committed entry, but may not know which of the last ones committed.
A recovery that has begun resumes without the flag, and the flag implies neither `--accept-stale` nor `--accept-loss`.

**Cost.** Scripts that start a recovery need the flag.

**Test.** `TestRecoveryStartsOnlyIfLostWritesAreAccepted`. `TestKnownIssueAcceptedRecoveryUndoesADelete` shows what remains with the flag.
