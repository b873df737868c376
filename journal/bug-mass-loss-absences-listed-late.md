# Open: the absences of a mass loss are listed two days late

- **Found by:** A reading of the code, confirmed in a simulation.
- **Symptom:** 10 minutes after 300 of 600 peers had failed, 191 of them still counted as present.
- **Cause:** Reports beyond the archive's budget wait for 36 to 60 hours.
- **Tried:** Nothing new. A peer cannot tell a mass loss from a split, and with a shorter wait a long split would fill the directories with reports that its heal must refute. That once made 12,000 peers collapse ([gossip budgets](gossip-budgets.md)).
- **Cost:** None.
- **Test:** `TestKnownIssueAbsencesOfAMassLossAreListedLate`.
