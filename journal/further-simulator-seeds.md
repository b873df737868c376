# What further seeds of the simulator showed

## Random faults

4,000 new seeds of `TestSeeds` passed. Of 8,500 new runs of `TestLastingFaultSeeds`, seven broke P5. None lost data or answered wrongly.

| Seed | Cause | State |
|---|---|---|
| 8002009, 9003545 | [Failing receivers preceded a slow one.](bugs/failing-fast-receivers-hide-a-slow-one.md) | Fixed |
| 8010089, 8011445 | The holder's uplink fell to an 80th. A split then cut the receiver of a running stream from its group, and the stream ended 30 s later. | Open |
| 8014893 | The uplink fell to a 40th. The holder cancelled one stream, and the receiver of the next became a witness after 28 s. | Open |
| 10001877, 10006593 | The uplink fell to an 80th or a 20th, and streams of about 50 s went to failing receivers. | Open |

The others extend `TestKnownIssueUplinkThatSlowsDownMakesItsCopiesLate`: the oracle allows the time for sending each copy once, plus 30 s. No fix was built.
A shorter timeout at the receiver would end streams during elections, and would not help the last case.

With the fix for failing receivers, 2,000 new runs of `TestLastingFaultSeeds` from seed 21000001 passed, and 2,000 of `TestSeeds` from 22000001. Before it, only seed 21000113 failed, after 30 refused streams.

## Recoveries

2,000 new seeds from 31000001 ran for each of the eleven other random tests. Five failed, also at 96b3fbb5. In each the product was right and the test wrong; [changed-tests.md](changed-tests.md#changed-after-further-seeds-of-the-recovery) has the corrections.

| Test | Seeds | Cause |
|---|---|---|
| `TestRecoverySeeds` | 31000919 | With `--accept-stale`, a closed group adopted a store, and then merged a returning ledger in which its `Abort` had committed. The oracle protected the aborted copy. |
| `TestRevocationSeeds` | 31000519 | With `--accept-stale`, an unasked holder returned after the checked history had begun. The model took its object for absent, although the group had only refused it. |
| `TestEqualVersionSeeds` | 31000571, 31001886, 31001946 | The scenario gave a revocation to one peer and stopped that peer at once, so it never took effect. |

## Tests that a change of schedule can fail

| Test | Further seeds | Cause |
|---|---|---|
| `TestPredecessorOfALostAdoptedStoreStaysOrphanedInTheNextGeneration` | 80 of 200 failed. | [The test was wrong.](changed-tests.md) |
| `TestRotationIsTimelyBesideHouseholdTraffic` | 2 of 40 failed. | One was [a bug](bugs/outdated-status-repeats-a-handoff.md). In the other, a stream between two congested links took 20 s, and the hold 70.8 s against 70. Cancelling it would fail the test too. |
| `TestSharesFollowUplinks` | 1 of 40 failed in each case. | 71.5 s against 70, after a slow peer took 20 documents in 3 s. 80.0 s against 75 at high load, which was not traced. |
| `TestPeerCostDoesNotGrowWithThePopulation` | 4 of 4 passed, with 1.13 to 1.29 times the messages in a storm, against 1.3. | The smaller archive's cost varies with the routes that its storm changes, and the larger one compares directories for longer. |

The last three are unchanged, and can still fail under another schedule. Their limits are targets of speed and cost; P5 allows these holds 120 s.

## Recoveries

With [the comparison of the survivors' histories](bugs/freshest-history-vouches-for-another.md), `TestRecoverySeeds`, `TestSleepingWitnessSeeds`, `TestCombinedRecoveryFaultSeeds` and `TestInterruptedRecoverySeeds` each ran 1,500 seeds from 20000,
and 300 from 30000. That comparison reported no fork in any.

Only seed 30137 of `TestCombinedRecoveryFaultSeeds` failed, as it does without it. A recovery adopted the copy of a pending rescue, which closed that transfer, and the sender rightly rescued the unverified record again.
`observeAdoption` took an entry that closes the transfer for its `Commit`, so the oracle refused that second rescue. `fa59ec6c` corrected the oracle. On `f6d0954e` that seed fails without that change, and passes with it.
