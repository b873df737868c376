# A retry applied twice after a recovery

**Found by** an independent tester of recoveries, on real processes.

**How it showed.** A gateway applied a PUT and a DELETE and was killed. Another client stored newer versions. After a recovery, the retries of both requests applied again and wiped them.

**Cause.** `BeginGeneration` emptied the outcomes and keys, and relied on the position in a token. A retry from another process has a new position.

**Fix.** The generation inherits both windows, and each merge adds those of another survivor. A write that is pending, or only in the unconfirmed part of a log, gets `outcome_unknown`.
The first version sent the outcomes in pages whose range was meant to be empty, but included the object ID zero. Those pages asserted that the survivor had no such record, and the simulator, whose first object has that ID, saw its only copy wiped.

**Cost.** A merge sends up to 8,192 outcomes. A write of which no survivor has an entry can still apply twice.

**Test.** `TestEveryPairOfSurvivingLogsIsRecovered`, `TestMergeOfManyOutcomesKeepsEachRecord` and `TestInterruptedRecoverySeeds`.
