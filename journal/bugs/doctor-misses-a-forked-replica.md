# `doctor` missed a forked replica

- **Found by:** An independent tester, as a lead. The simulator confirmed it.
- **Symptom:** A restored witness whose log contradicted a known route no longer voted, but its status counted no disqualified replica, so `doctor` had no warning.
- **Cause:** The count used only the durable mark. A fork is derived from the route.
- **Fix:** The count includes forked replicas, as the answer to a poll does.
- **Test:** `TestStatusCountsAForkedReplicaAsDisqualified`.
