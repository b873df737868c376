# Partly open: the last repairs after a mass loss are late

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** 75 s after 24 of 60 peers had failed, 155 of 400 groups still had their one lost witness.
- **Cause:** In a mass failure the groups begin their repairs 0.3 s apart, so the last of 1,024 waits 5 minutes.
- **Fix:** A group that would not survive another failure waits a tenth of that, and one with an evacuating witness does not wait. The groups that wait longer have a majority and a spare voter, so they serve and rotate.
- **Tried:** The short wait for every group. It passed the case, and failed `TestSplitPostponesRepairsButALastingLossDoesNot`. A 60/40 split of 70 s among 100 simulated peers with 1,024 groups
  then replaced 1,881 witnesses instead of 797 (one seed). Each costs a snapshot on an uplink that rotation and the heal need ([cheap splits](../cheap-splits.md)).
  No rule avoids both: until a split heals, a leader gets the same messages as after a loss.
- **Cost:** A split replaces more witnesses than with the long wait for every group.
- **Test:** `TestGroupsWithABareMajorityAreRepairedFirstAfterAMassLoss`, `TestKnownIssueLastRepairsAfterAMassLossAreLate`.
