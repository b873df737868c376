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

## A second attempt

A forged route does more than stop a group. If it lists only the forger, who then answers the poll, a replica of a healthy group deletes its log. With a later generation, it first sends the forger its ledger, which has the member keys.
`TestKnownIssueForgedRouteRemovesAReplicaOfAHealthyGroup` shows both removals.

| Rule | Result |
|---|---|
| A trusted replica is neither deleted nor superseded while a majority of its own configuration answers, trusted, with that same configuration. | Built. Both removals ended, and 112 simulator tests of recovery, removal and restored witnesses passed on one seed. A new script then failed: after a recovery during a split, the former witnesses confirm each other for good, and never merge their ledgers. It is `TestRunningMajorityYieldsToAGenerationThatBeganDuringASplit`. |
| That rule within one generation only. | Not shipped, since the forger would state a later generation. |
| Believe a route once two of its voters have applied it. | Not built. The forger can lead a group of its own, and recruit honest peers that then say so. |
| Accept a later generation only if two peers have granted its claim, which only an administrator obtains. | Not built. With the first rule it would protect the logs of trusted replicas. Tables, holders and clients would still follow the route. |

Every reader of a route needs the proof, so it must travel with the route: an administrator's signature for a generation, and within one the chain of configurations.

## What one seized key can do until it is revoked

The first two rows have tests. The others come from reading the code.

| With | It can |
|---|---|
| A route that lists it | Send Raft messages to a replica that hears no leader, and disqualify it |
| A route that omits the members | Stop any group, have its replicas deleted, and get their ledgers |
| That route, as its leader | Tell holders that their copies are obsolete, and clients that a document does not exist. Parity does not help, because its rows are wiped in the same way. |
| The highest generation | Prevent every later recovery of that group, also after its revocation |
| A peer record with the highest revision | Keep that peer absent, departed or at a wrong address for good |

So a modified peer can destroy the archive. It still cannot read or forge a document, or give an order. A seized machine that is switched off, or runs the shipped program, does none of this.
