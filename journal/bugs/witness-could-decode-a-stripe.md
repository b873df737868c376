# A witness held enough parity of its own group to decode

- **Found by:** Independent testing of placement.
- **Symptom:** An encoder on a slow uplink became a witness while it had 11 rows of a stripe. With the member key, its disk then had a second copy of the document.
- **Cause:** Recruitment ignored parity. Waiting before the promotion would not help, because a learner gets the keys with its snapshot.
- **Fix:** A peer that holds or expects as many shards of a stripe as it has columns ranks behind all that have not stalled, and takes no healthy voter's seat. The leader checks again before it adds the learner, and gives no derivation to a witness.
- **Cost:** Each recruitment reads the group's stripes twice.
- **Limit:** A group that needs a voter and has no other candidate still takes such a peer, since a lost group is worse. A recovery's first witness and the receiver of a salvage are not checked. Each hands its shards off at once.
- **Why the limit stays:** Refusing the only candidate leaves the group short of a voter for as long as the shards cannot leave. Dropping that peer's rows first would end the protection of a confirmed document.
  Refusing only while the group can lose another voter helps only an archive in which every candidate can decode, and there any witness and any holder already give the document. None of these was built.
- **Test:** `TestPeerThatCanDecodeAStripeBecomesNoWitness`, `TestRankCandidateOrdersPeers`.
