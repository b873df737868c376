# A deposed leader that had missed a configuration change never voted again

- **Found by:** A seed of the simulator's `TestRescueSeeds`.
- **Symptom:** A leader's disk refused writes, its successor added a learner, and another witness failed. After the disk recovered, two of three voters ran, and elected no leader.
- **Cause:** A leader whose log lacks a known route gets no ticks, so it never stepped down. Raft lets a leader ignore every vote request, and only a new leader would have told it the term.
- **Fix:** A vote request whose last entry has a later term proves a successor. Such a leader then becomes a follower in that term. Witnesses that were restored from the same time have no such entry.
- **Cost:** None.
- **Test:** `TestDeposedLeaderThatMissedAConfigurationChangeVotes`.
