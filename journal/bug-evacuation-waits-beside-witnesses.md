# Partly open: a holder in danger waited beside five idle witnesses

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** With 7 peers and 5 witnesses, one peer was off and another reported danger. It still had 60 copies after 150 s. An alert on two peers did the same.
- **Cause:** A witness receives no copy of its group, and a group shrank only for an evacuating voter.
- **Fix:** If only the voters are eligible, all answer, and a present holder is in danger, the leader removes one follower, which can then receive. The group grows again once three other peers answer.
  A second tester showed that `leave` still waited, so the rule now covers every evacuating holder.
- **Open:** A group of three cannot shrink: two voters survive no failure. Nor does a group shrink beside a peer that is only full, because the directory does not show that.
  Sending to a witness would close both, and break the requirement that witnesses hold no data of their group.
  That tester also cut the link between the holder and the released witness. The holder kept its copies, and the group had lost a voter for nothing. The leader does not know which peers a holder reaches, which needs a new report.
  A blind second release was not built: it would leave three voters, and fail in the same way beside two cut links.
- **Cost:** Meanwhile a group of five survives one failure instead of two. The evacuation first waits until the peer that is off is listed as absent: it took 13 s in all, and 9 s under the alert.
- **Test:** `TestGroupReleasesAWitnessAsTheOnlyReceiverOfAnEvacuation`, `TestGroupReleasesAWitnessForALeavingHolder`, `TestKnownIssueEvacuationWaitsBesideThreeWitnesses`, `TestKnownIssueReleasedWitnessIsUnreachableFromTheHolder`.
