# Lost groups made every later repair count as a mass failure

- **Found by:** A run of 30 real peers with 256 groups.
- **Symptom:** Beside lost groups, the replacement of one dead witness took 109 s instead of 31.
- **Cause:** A leader took six suspect witnesses for a mass failure, assuming that dead witnesses are soon replaced. Those of a lost group never are, and its survivors keep polling them.
- **Fix:** A witness counts only if its first failure was at most 30 s before the voter fell silent. The same replacement takes 36 s.
- **Rejected by reasoning:** Ignoring the peers that are listed as absent. A real mass failure exhausts the budget of those reports.
- **Cost:** A peer remembers the first failure of each listed witness. One that it has never called looks new at the first call.
- **Test:** `TestLostGroupsDoNotDelayLaterRepairs`.
