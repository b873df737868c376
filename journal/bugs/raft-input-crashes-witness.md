# A peer outside a group could crash its witnesses for good

- **Found by:** A reading of the code, and then an independent tester of access control, with a client that sends raw frames.
- **Symptom:** One committed entry that is not MessagePack made a witness panic. Each later start exited with 1. The sender was no member: it had just gossiped a route that listed it.
- **Cause:** Entries were first decoded when they were applied, after they had reached the disk. Raft panics on input that contradicts its state.
  A replica accepted every peer of the gossiped route, and one without a ledger accepted any peer, and an append at index 0.
- **Fix:** A follower decodes each entry, and checks each membership, before it stores them. A panic of Raft in `Step` or `ApplyConfChange` disqualifies that replica.
  While a replica hears a leader, it accepts only the members of its applied configuration. An empty replica accepts its recruiter and the gossiped members.
  A monitor stores any peer's watermarks, so a trusted replica believes only those that a member of the monitor's route has reported. Ignoring them all lost evidence against the [old copy of a moved peer](former-machine-vouches-for-old-disk.md). A rebooted one must believe all about itself, because it may have forgotten the reporter (`TestOutsidersWatermarkDisqualifiesOnlyAnUntrustedReplica`).
- **Cost:** A follower decodes each entry twice. A follower that has missed the addition of its new leader accepts it up to one election timeout later.
- **Open:** A replica that hears no leader must accept a peer that it does not know: that may be a leader that joined while it was behind.
  [Two rules that ask its members were built, and failed.](forged-routes.md)
  Only signed routes can tell the two cases apart, and a forged route of a later generation also stops a group. They are a new feature.
- **Test:** `TestInvalidEntryNeverReachesTheLog`, `TestRaftPanicDisqualifiesOnlyItsReplica`, `TestGossipedRouteAdmitsNoSenderBesideALeader`, `TestEmptyReplicaAcceptsOnlyTheSnapshotOfAWitness`,
  `FuzzRaftMessages` and `TestKnownIssueForgedRouteAdmitsAnOutsiderToALeaderlessReplica`.
