# A peer that had left under an earlier release could rejoin

- **Found by:** A reading of the code.
- **Symptom:** Its restored backup became active, although clients treat that ID as retired for good.
- **Cause:** Such a departure has an ordinary revision, which that of any later start exceeds.
- **Fix:** Every upgraded peer raises such a record to one fixed revision, above that of any start. All of them compute the same record, and earlier releases merge it as usual.
  A process that receives it about itself hands off what it has, and leaves again.
  No key protects that revision, so a process that has run for 10 minutes and has a gossip neighbor refutes it. Otherwise one modified peer could retire every running peer.
- **Rejected:** Ending that period at the first complete exchange. Peers that are restored together would have it with each other.
- **Cost:** One gossiped record for each such departure. A modified peer can make a peer leave that has just started. A peer that has already rejoined counts as left again if a long-absent one returns with its old departure, until it refutes that.
- **Open:** A process of an earlier release republishes its own record above any that it receives, and other peers of that release accept it. Nothing but a revocation excludes it there.
  An upgraded process rejoins if it starts before any upgraded peer has seen the departure, or if for 10 minutes it reaches only peers that lack it.
- **Test:** `TestPeerThatLeftUnderThePreviousReleaseLeavesAgain`, `TestStartReplacesNoDepartureOfAnEarlierRelease`, `TestKnownIssueDepartedPeerRejoinsUnderThePreviousRelease`.
