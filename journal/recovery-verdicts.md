# One decision for recovery, merge, rescue and salvage

## Problem

An independent check made a recovery wipe an acknowledged store, and serve refused and deleted ones. Four paths each decided what supersedes what.
They shared one mistake: a copy counted as obsolete if a survivor knew its *transfer* and it was no longer the record. But a newer label displaces
the record, and a label does not show whether its store committed. Evidence was also dropped in three ways: the last commit index was never written,
only one reachable survivor was used, and a skipped generation number discarded everything.

## Options

| Option | Result |
|---|---|
| An exception for each failing case | Not built. Two reviews in a row had found new cases in the exceptions. |
| Read the newer version's bytes before wiping the older one | Not built. A refused store has readable bytes. |
| Count a handoff in the lost generation as proof that its store committed | Not built. It is valid, and would spare some discards, but it is one more rule that wipes. |
| Judge versions instead of transfers, list a displaced version, and take the highest verdict of all sources | Chosen. A maximum does not depend on order or repetition. |

That removed `isAdoptable`, `isOrphaned`, `mayBeRestored`, `isVersionGone` and `isRecordNewer`. It also removed two rules for a group that awaits a witness: that no version
changes, and that no peer counts as asked. Without the second, a leader can open its group by asking only the peer that has returned.

The decision has 124 lines, but the packages grew: `ledger` from 2,463 to 2,890 lines, and `recovery` from 1,311 to 1,576. Replaying old entries takes 104 of those.
Most of the rest lists, moves and discards kept versions, and resumes a recovery on the leader. Kept copies did not rotate at first, because a holder of the earlier release could not evacuate one.

The cost for an operator is that a stale copy whose overwrite no survivor knows now stays until it is discarded. In 2,000 seeds each, the three recovery scenarios
ended with 474 to 1,902 kept versions.

**The commit index.** Writing it after every entry would add a third fsync to most handoffs on each witness. Verdicts concern only versions, so a witness writes it at its next tick, and only
after a store or delete has ended. Rotation pays nothing, and writes pay at most two fsyncs a second for each replica.

**A survivor that missed a whole generation** still cannot make versions obsolete, because that generation may have served them. It now withholds them instead of forgetting them.
A number that was only claimed does not count as a generation.

**Returning peers.** They could have reported themselves, but every peer would then ask every rebuilt group at each start. The leader pings only the peers that the ledger lists as awaited.
It has no sealing key, so names that no survivor recorded still need a run of the command.

## Checks

`TestEveryOrderOfEvidenceGivesTheVerdictsOfTheReference` enumerates the logs of one object. Its reference reads only the replies to clients.

| Entries | Ledgers, labels and handoffs combined | Histories | Sequences | Differences |
|---|---|---|---|---|
| 4 | 4 | 132 | 3,387,876 | 0 |
| 6 | 3 | 2,832 | 18,800,272 | 0 |

That table predates [the review](recovery-review.md), which added a second recovery. In a one-off comparison, 2.1 million random entries of generations that `84893f1` had started gave equal snapshots in its ledger and in this one.

| Fix removed | First seed of `TestCombinedRecoveryFaultSeeds` that failed |
|---|---|
| A displaced version is kept | 3 |
| A skipped number still awaits a witness | 6 |
| The commit index is written | 15 |
| Every reachable survivor is merged | 86 |

The last two first needed 1,541 and over 2,000 seeds. The scenario now also loses the majority just after an outcome, and checks that no version is kept whose end a survivor knew.

## What went wrong

- At first only the replacement of an inherited record ended inherited versions. Revoked peers then kept copies of documents that had been stored twice since.
- A group that may recruit only upgraded peers probed the same six outdated candidates for ever. It now remembers them.
- Three older mutations stopped failing, because the new rules masked them. Their scripts now assert the rule itself.
- One revocation seed left a joiner unreachable: it had lost its address and its directory file, and all four of its contacts were revoked. The scenario then saved that file, which [the review](recovery-review.md) reverted.

## The group that stayed at four voters

[returning-peers.md](returning-peers.md) left this unexplained. The simulator gave the order that clears an alert to its first host, which the scenario may have destroyed.
Two domains then stayed alerted, and repair rightly kept the last two eligible peers outside the group.
On `6b5fd44` with a random renewal age and the earlier `alertDomain`, seed 599 of `TestSleepingWitnessSeeds` stays at four voters after two alerts, and seed 620 at three.
Both pass with the `alertDomain` of `4829cfb`, which was written at the same time. The original seed was not recorded.

## Checks of preconditions, requests, digests and diverged logs

Those were missing from the checks above, and a later test of real processes found a bug in each. `TestEveryPairOfSurvivingLogsIsRecovered` enumerates logs with conditional, keyed and depositors' stores, and every pair of survivors
by the entries that each has and has applied. The second is awaited, unknown, or left by an interrupted run. With logs of up to 4 entries that is 110,658 recoveries. `TestEveryPairOfDivergedLogsKeepsTheVersionsOfBoth` has 22,134.
`TestInterruptedRecoverySeeds` stops runs at any step together with a peer.

| Fix removed | Exhaustive check | First seed of `TestInterruptedRecoverySeeds` that failed |
|---|---|---|
| Preconditions | Fails | 50 |
| Outcomes or keys are inherited | Fails | 1 |
| A ledger under another replica ID, or one that is not awaited, is merged | Fails | 7 |
| Unconfirmed entries | Fails | Not run |
| Digests | Fails | The seeds have no modified client. |
| Either rule for diverged histories | Fails | The seeds have no undetected rollback. |

Two suspected cases were tried and pass: `TestSecondTotalLossDropsNoAwaitedLedger` and `TestRunThatResumesBesideAHealedGroupKeepsItsWrites`.
