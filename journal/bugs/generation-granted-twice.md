# A generation number can be granted twice (open)

**Found by** a reading of the documented limits, and reproduced in the simulator.

**How it shows.** A bare majority of the peers grants generation 1 to one run. The only peer that it shares with a second majority restarts on an old or empty disk. The second run is granted generation 1 too.
Revocations and joins between the runs can also leave two majorities without a common peer.

By reading, both groups stay closed until they have asked every peer, unless the administrator revokes one side or passes `--accept-stale`. When they meet, the higher route wins, and the other's witnesses delete their ledgers unread.

**No rule closes it while a recovery may start beside an absent peer.** If every peer that answers the second run has no trace of the first, that run sees what it would see had there been none.

| Option | Result |
|---|---|
| Every peer that is not retired must grant the claim. | Built as an overlay. It closes the case. No recovery then starts while any peer is away, so a lost group's documents cannot leave a peer in danger: `TestRecoveryRefusesUntilEachPeerHasAnsweredOneRun`, the recovery of 12,000 peers and at least seven other tests fail. |
| Do not count the grant of a peer that has started on an empty disk. | Not built. It misses an old disk and a change of members. |
| Add a random offset to the number if a peer did not answer. | Not built. It makes a collision rarer and does not exclude it, and only 8,191 generations keep versions exact in JSON. |

**Test.** `TestKnownIssuePeerOnAnOldDiskGrantsAGenerationTwice`.
