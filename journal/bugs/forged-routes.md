# A forged route admits an outsider to a replica, or stops its group (open)

- **Found by:** A reading of the code, and an independent tester of access control.
- **Symptom:** A modified peer gossips a route that lists it, and then disqualifies a replica that hears no leader. A route that omits the members, or has a later generation, stops the group.
- **Cause:** Routes are not signed, and a replica uses the newest one in its peer's directory.
- **Attempt:** Each replica got a *vouched route*: the newest that a member of its applied or vouched route had reported in a poll. A newer gossiped route started a poll. Two rules used it.

| Rule | Result |
|---|---|
| Accept Raft messages and watermarks only from the vouched route. | The known issue's case no longer occurred, and the whole simulator passed. A new script then stopped an honest group: a voter is cut off while both other members leave in danger, and one of their successors dies. The voter knows no living member, so it refused the other successor, and a live majority answered no read. |
| Count a replica as outdated, forked or superseded only by the vouched route. | Restored witnesses vouch for each other's old route. In `TestRecoveryFromOneRestoredWitnessAdoptsTheStoresThatItLacks` an acknowledged document lost its record, and in `TestRecoveryOfRestoredWitnessesAdoptsTheStoresThatTheyLack` the recovery failed. |

- **Why no local rule works:** In both scripts, a replica receives a true route only from peers outside its configuration, while its members are silent or deny it. A forger can send the same messages, so a rule that refuses the one refuses the other.
  Both rules were dropped, because they break a promise under ordinary faults to resist a peer that lies, which the threat model excludes. Telling the two apart needs a chain of configurations, each signed by a majority of the one before. That is a new protocol.
- **Cost:** None.
- **Test:** `TestKnownIssueForgedRouteAdmitsAnOutsiderToALeaderlessReplica`. `TestVoterThatMissedTwoReplacementsFormsAMajorityWithANewMember` is the script.
