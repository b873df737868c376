# Partly open: a holder in danger waited beside five idle witnesses

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** With 7 peers and 5 witnesses, one peer was off and another reported danger. It still had 60 copies after 150 s. An alert on two peers did the same.
- **Cause:** A witness receives no copy of its group, and a group shrank only for an evacuating voter.
- **Fix:** If only the voters are eligible, all answer, and a present holder is in danger, the leader removes one follower, which can then receive. The group grows again once three other peers answer.
  A second tester showed that `leave` still waited, so the rule now covers every evacuating holder.
  That tester also cut the link between the holder and the released witness. The holder kept its copies, and the group had lost a voter for nothing.
  The leader now asks the holder to ping the one eligible non-witness, if any, and then each follower, with the existing `ProbePeer`. It releases the first that answers, if that is a follower.
- **Open:** A group of three cannot shrink: two voters survive no failure. Nor does a group shrink beside a peer that is only full, because the directory does not show that.
  Sending to a witness would close both, and break the requirement that witnesses hold no data of their group.
  A holder that reaches only the leader waits, and no release can help it. It needs a witness to take its `PrepareHandoff` and another peer to take the copy, and reaches one peer for both.
  A released leader would forward no request: only a witness may vouch for a caller, or a seized peer could act as any holder.
  A holder that the leader cannot ask gets the first follower, as before.
- **Cost:** Up to one probe for each follower every 10 s, in a group with an evacuating holder and fewer than two eligible non-witnesses. After a release, a group of five survives one failure instead of two. The evacuation first waits until the peer that is off is listed as absent: it took 13 s in all, and 9 s under the alert.
- **Test:** `TestGroupReleasesAWitnessAsTheOnlyReceiverOfAnEvacuation`, `TestGroupReleasesAWitnessForALeavingHolder`, `TestGroupReleasesAWitnessThatTheHolderReaches`, `TestGroupReleasesAWitnessIfTheOnlyReceiverIsUnreachableFromTheHolder`, `TestGroupReleasesASecondWitnessIfTheFirstBecomesUnreachable`, `TestKnownIssueEvacuationWaitsBesideThreeWitnesses`, `TestKnownIssueEvacuationWaitsIfTheHolderReachesOnlyTheLeader`, `TestKnownIssueEvacuationFillsEveryPeerButAWitness`.
