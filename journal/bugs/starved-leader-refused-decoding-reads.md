# A leader on a saturated machine made decoding reads fail

- **Found by:** The read-back of departed peers' documents among 12,000 peers on 400 cores.
- **Symptom:** 103 of 268,397 reads were refused within their 6 s, nearly all in three groups.
- **Cause:** A decoding read and each of its sources ask the leader. Followers extend their timeout for a slow leader, and it handed over only to a faster uplink, so it kept its term beside idle voters.
- **Fix:** A leader on an unlimited uplink polls its followers after a slow read round. If even the first answer takes 100 ms and three times some voter's latency, twice within 10 s, it hands over to the quickest.
  It does not in its first 30 s, or while a bulk load awaits parity. The next run refused 2 of 336,490. [The runs](../tight-runs.md#starved-leaders) have what failed.
- **Cost:** About 640 more elections in a storm of 1,024 groups, and one field in `ReplicaState`. Reads still wait until the transfer, and beside a leader whose uplink is limited or unmeasured.
- **Test:** `TestStarvedLeaderHandsOverToAnIdleVoter`, `TestStarvedLeaderKeepsItsTermWhileABulkLoadAwaitsParity`, `TestKnownIssueStarvedLeaderDelaysDecodingReads`.
