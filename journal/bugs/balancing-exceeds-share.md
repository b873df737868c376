# Balancing gave the peers of small failure domains more than twice their share

- **Found by:** A lead of an independent tester, confirmed in the simulator.
- **Symptom:** Three volunteers beside a domain of 27 peers got up to 57 of 128 groups each, and kept about 52, against a limit of 44. No document was late.
- **Cause:** The limit only decided whether a move began, by the counts in the directory. The move then took the best candidate that answered, whatever its count.
- **Tried:** The count in the candidate's answer. Leaders that probed together still exceeded a limit of 32 by 3.
- **Fix:** `CreateReplica` also carries the limit of such a move, and the candidate enforces it. A repair has no limit.
- **Cost:** More groups keep their majority in a domain that has most peers. An appended field, which a peer of an earlier release ignores.
- **Test:** `TestBalancingKeepsSmallFailureDomainsWithinTwiceTheirShare`.
