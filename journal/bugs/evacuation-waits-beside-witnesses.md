# Partly open: a holder in danger waited beside five idle witnesses

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** With 7 peers and 5 witnesses, one peer was off and another reported danger. It still had 60 copies after 150 s. An alert on two peers did the same.
- **Cause:** A witness receives no copy of its group, and a group shrank only for an evacuating voter.
- **Fix:** If only the voters are eligible, all answer, and a present holder is in danger, the leader removes one follower, which can then receive. The group grows again once three other peers answer.
  A second tester showed that `leave` still waited, so the rule now covers every evacuating holder.
  That tester also cut the link between the holder and the released witness. The holder kept its copies, and the group had lost a voter for nothing.
  The leader now asks the holder to ping the one eligible non-witness, if any, and then each follower, with the existing `ProbePeer`. It releases the first that answers, if that is a follower.
- **Fix for full peers:** The directory does not show them. A holder whose single document fits nowhere now asks each witness for its free space, and names the best in `ReleaseWitness`.
  The leader first offers the holder's bytes to four non-witnesses, so that a seized peer cannot shrink the groups of an archive with space. It then removes that voter, and recruits no successor for 30 s or until the holder is empty.
  A group of three first replaces the voter, by a peer without copies of the group.
- **Tried:** Releasing the first witness with space for one document, and a second only after the group had grown again. The successor's own copies took that space, and each blocked learner cost 30 s: the holder still had copies after 90 s.
- **No fix is possible for the rest:** Let only three peers stay that could witness or hold, or let each other one have copies that fit only on a witness. The group needs three voters and a fourth peer for the document.
  So either two voters remain, and the loss of one peer stops the group, or a witness holds data of its group. Each breaks a promise that has no condition, whereas an evacuation is promised only beside a receiver.
  A holder that reaches only the leader waits, and no release can help it. It needs a witness to take its `PrepareHandoff` and another peer to take the copy, and reaches one peer for both.
  A released leader would forward no request: only a witness may vouch for a caller, or a seized peer could act as any holder.
  A holder that the leader cannot ask gets the first follower, as before.
- **Cost:** Up to one probe for each follower every 10 s, in a group with an evacuating holder and fewer than two eligible non-witnesses. After a release, a group of five survives one failure instead of two. The evacuation first waits until the peer that is off is listed as absent: it took 13 s in all, and 9 s under the alert.
- **Test:** `TestGroupReleasesAWitnessAsTheOnlyReceiverOfAnEvacuation`, `TestGroupReleasesAWitnessForALeavingHolder`, `TestGroupReleasesAWitnessThatTheHolderReaches`, `TestGroupReleasesAWitnessIfTheOnlyReceiverIsUnreachableFromTheHolder`, `TestGroupReleasesASecondWitnessIfTheFirstBecomesUnreachable`, `TestKnownIssueEvacuationWaitsBesideThreeWitnesses`, `TestKnownIssueEvacuationWaitsIfTheHolderReachesOnlyTheLeader`, `TestGroupReleasesTheOnlyPeerWithSpaceForAnEvacuation`, `TestGroupReleasesNoWitnessWhileAnotherPeerHasSpace`.
