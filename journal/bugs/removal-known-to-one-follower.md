# Two live voters of three elected nobody after a removal

- **Found by:** A reading of the code, and then a script in the simulator.
- **Symptom:** A leader replaced a dead witness, and failed just after the removal had committed. Both followers ran, and the group stayed without a leader.
- **Cause:** One follower had applied the removal. The other had a longer log, but not the commit index. It needed three votes of the former four, and refused its vote to the shorter log.
- **Fix:** The answer to a poll has the commit index and its term. A replica without a leader adopts it from a member with a later route, if its own log has that entry.
- **Rejected:** Taking the published route as proof. An entry of another term can have the same index and members.
- **Cost:** None. If only the dead leader knew of the commit, two of four voters are gone, and the group waits as before.
- **Test:** `TestFollowersElectALeaderAlthoughOnlyOneHasAppliedARemoval`.
