# A recovery served the loser of a compare-and-set

**Found by** an independent tester of recoveries, on real processes.

**How it showed.** Two clients stored with the same `--if-version`. One was acknowledged, and the majority was lost while the other uploaded. After `recover-group` the second was served.
It undid an acknowledged `rm` in the same way, and let one depositor replace another's document.

**Cause.** `abandonTransfers` listed each pending store as undecided without looking at its precondition, and the highest label won.

**Fix.** A pending store that requires a version which has ended can never commit, and is obsolete. Any other may still have committed after a lost delete, so it is only doubted: kept, and not served.
The survivor judges that on a copy of its ledger to which it has applied its whole log. Only the freshest log of a generation counts, because it has every entry that any survivor knows to be committed.
The same projection covers two more cases: a survivor that restarted before it wrote its commit index, and a put followed by a delete among its unconfirmed entries.
At first an unconfirmed abort or retry doubted its store too. In seed 917 of `TestRecoverySeeds` a deposed leader had appended a retry while its successor committed the first attempt, and the older version was served.

**Cost.** A survivor copies its ledger once more in a recovery. A rebuilt group recruits only peers of this release.

**Test.** `TestRecoveryRefusesAStoreWhosePreconditionHasFailed`, and `TestEveryPairOfSurvivingLogsIsRecovered`. The reference of `TestEveryOrderOfEvidenceGivesTheVerdictsOfTheReference` had expected the wrong answer, and now tries each pending Commit.
