# Open: the absences of a mass loss are listed two days late

- **Found by:** A reading of the code, confirmed in a simulation.
- **Symptom:** 10 minutes after 300 of 600 peers had failed, 191 of them still counted as present.
- **Cause:** Reports beyond the archive's budget wait for 36 to 60 hours.
- **Tried:** A `reportDeferral` of 3 minutes. 40 lost peers still counted as present after 10 minutes, and `TestLongSplitCausesBoundedReports` failed: a split of 1,200 peers for 20 minutes
  caused 1,117 reports instead of 283, and its heal took 22 s and 319 kB a peer instead of 6.5 s and 66 kB. That cost grows with the population, and once made 12,000 peers collapse ([gossip budgets](../gossip-budgets.md)).
- **Why no other delay helps:** Until a split heals, each side gets exactly the messages that it would get if the other had failed. A rule that reports a mass loss within a given time also reports the other side of every split that lasts as long.
  Making that cheap needs one report, and one refutation, for a set of peers, which is a new protocol. An absence decides no custody.
- **Cost:** None.
- **Test:** `TestKnownIssueAbsencesOfAMassLossAreListedLate`.
