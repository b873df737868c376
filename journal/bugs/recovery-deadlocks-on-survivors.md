# A recovery deadlocked in a small archive

**Found by** an independent tester of recoveries, on real processes.

**How it showed.** With fewer than two eligible peers that had no old replica, the new generation stayed at two voters and refused everything.

**Cause.** A survivor takes a new replica only after its merge, and the leader refused every command below three voters.

**Fix.** Once a recruitment has failed, the leader accepts merges with fewer voters.

**Cost.** Until the third voter joins, the merged evidence is on one or two disks.

**Test.** `TestRecoveryFinishesIfOnlySurvivorsCanBecomeWitnesses`.
