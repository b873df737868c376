# Open: a repair can leave the majority of a group in one failure domain

- **Found by:** An independent tester of availability, on real processes.
- **Symptom:** With 3 domains and 3 witnesses, one evacuation or an outage of 45 s left 3 to 5 of 16 groups so. They then lost their majority with that domain.
- **Cause:** Recruitment takes the best of the first answers, and balancing moves only a replica from a peer with more than its share.
- **Tried:** Nothing, for lack of time. `balanceReplicas` could also choose a follower that shares a domain.
- **Cost:** None.
- **Test:** `TestKnownIssueMajorityStaysInOneFailureDomain`.
