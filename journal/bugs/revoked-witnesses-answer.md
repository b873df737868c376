# Revoked witnesses that are cut off with a client answer it (open)

**Found by** a reading of the documented limits, and then by an independent tester on real processes.

**How it shows.** A split separates a group's majority, a holder and a client from the rest. The administrator revokes those peers and rebuilds the group. The client then reads an overwritten version,
and its stores are acknowledged and never served. A write that the revoked witnesses finish also wipes the version that the rebuilt group records.

**What was fixed.** No recovery starts without `--accept-lost-writes`, whose message says to switch the revoked witnesses off ([recovery-guesses-by-default.md](recovery-guesses-by-default.md)).

**No rule closes the rest while the smaller side of a split works.** Take two executions with the same split. In the first, the far side only waits. In the second, it revokes the witnesses, rebuilds the group and overwrites a document.
The witnesses and their client receive the same messages in both. They must answer and wipe in the first, so they do in the second.

**Tried**, each as a build overlay in the simulator, with 100 seeds of `TestSeeds` and the tests of splits and leases:

| Rule | Closes | Cost |
|---|---|---|
| A witness refuses every request while its lease from most of its sample of peers has expired. | Both cases | The smaller side of a split neither reads nor rotates: `TestSplitDoesNotStarveObjectsThatCanMove` and `TestWitnessMarksItsAnswersOnceItsLeaseHasExpired` fail, and seed 28 misses P5. An exact lease from all peers would stop at least as often. |
| Such a witness answers "unknown" instead of "obsolete", except to the sender of a running handoff. | The wipe only | Deleted and overwritten copies stay while the group is isolated, and their holders cannot become safe. Seed 28 ends with a spare copy. |

Each rule breaks a promise in every ordinary split, to protect against a command that the administrator ran against its warning. Neither is shipped.

**Tests.** `TestKnownIssueRevokedWitnessesAnswerAClientOnTheirSide`, and `TestKnownIssueRevokedWitnessesWipeTheRecordedVersion`, which is the check of a salvage as it was before `38449d7` excused this case.
