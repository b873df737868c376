# A repair could leave the majority of a group in one failure domain

- **Found by:** An independent tester of availability, on real processes.
- **Symptom:** With 3 domains and 3 witnesses, one evacuation or an outage of 45 s left 3 to 5 of 16 groups so. They then lost their majority with that domain.
- **Cause:** Recruitment takes the best of the first answers, and balancing moved only a replica from a peer with more than its share. A domain with one member also ranked like one with two.
- **Fix:** Balancing first moves a follower out of a domain that has the majority. A candidate's penalty counts the members in its domain, so each move lowers a sum, and the moves end.
  A move begins only for a candidate below twice its share: three volunteers beside one large host would otherwise get every group.
- **Cost:** One snapshot for each move. The majority stays in the domain until the next attempts, which are about 20 s apart. With two domains it cannot be avoided.
- **Test:** `TestMajorityLeavesOneFailureDomain`, `TestMajorityStaysInOneOfTwoFailureDomains`.
