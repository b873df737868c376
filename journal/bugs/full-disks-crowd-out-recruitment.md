# Peers with full disks crowded out recruitment

- **Found by:** A reading of the code, and then the simulator.
- **Symptom:** Beside 20 full peers among 32, a lost witness was still a member after 6 minutes. Six full peers among 18 only delayed its replacement.
- **Cause:** A full peer accepts a replica, and stops responding when it writes the snapshot. It keeps the fewest replicas, so leaders prefer it.
  They remembered only the learners that answered without catching up, and only the last 8.
- **Fix:** Every chosen candidate that does not become a voter ranks last until a promotion, also one whose `CreateReplica` fails. A leader remembers 256.
- **Cost:** Each such candidate still delays a repair once, by about 10 s.
- **Test:** `TestPeersWithFullDisksDoNotCrowdOutRecruitment`.
