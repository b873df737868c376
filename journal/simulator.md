# Simulator

## Problem

The faults that lose data need several rare events in a particular order, and a test of real processes tries a few orders a
minute. The node performs no I/O, so the same code can run on a simulated clock, network and disk, where a seed reproduces its run.

```sh
go test ./test/simulator                              # 1,000 seeds, the scripts, 300 peers: 67 s of CPU
scripts/simulate.sh 100000                                # more seeds, in parallel processes
go test ./test/simulator -run Planted -mutations -v   # planted bugs
go test ./test/simulator -run Population -peer-count 12000 -timeout 1h -v
```

## Design

**A run** has 6 to 11 founding peers, 1 or 2 groups of 3 or 5, and 2 or 3 clients. It enables a random half of the fault kinds,
injects them at random times and directly after protocol steps, ends them, and checks convergence. A run averages 66 simulated
seconds, 5,900 events and 34 ms of CPU. The profile is flat; the largest single cost is allocation.

**Checks sit at the action, not in a scan after each event.** An invariant can break only at a wipe, an outgoing stream, a served
read, a sent commit or an applied entry, so each of those calls the oracle. The oracle's truth is the ledger of whichever replica
has applied the most. It reads records and pending transfers, never the ledger's verdicts. Replicas' terms are compared at every
position and their whole state at every eighth. Porcupine checks client results at the end.

**Disk loss stays within the promise.** One disk at a time is rolled back, emptied or destroyed, and the next only after its
replicas are replaced. A rolled-back peer is restarted every 19 s while faults last, so it never resumes on a bare majority.
Scripts cover that path.

**Wrong guess: small archives exercise batches.** The batch limit follows the estimated load per peer, which is 1 in a tiny archive,
so the first version never moved two objects in one handoff. Declaring extra groups that have no witnesses raises the estimate at
no cost. For the same reason one run in twenty uses 24 KB names, so that logs compact and snapshots span chunks.

## Bugs found

| Bug | Effect | Found by | Fix |
|---|---|---|---|
| A vote still in flight across a rollback leaves no watermark anywhere. The replica acknowledged the old leader, and then the vote elected a new one. | Committed entry lost | Reading, then `TestVoteInFlight…` | The poll reports terms. The replica resumes in the highest and casts no new vote in it. |
| A replica behind its floor lowered the floor without asking the monitors, which had the evidence. | Two entries at one position | Reading, then `TestAcknowledgementInFlight…` | That poll asks the monitors too. |
| A failed wipe was retried on its old verdict after a recovery had adopted the copy. | Last copy wiped | Reading, then `TestFailedWipe…` | A failed wipe asks for a new verdict. |
| The floor came from a learner that had not applied its promotion and so could not campaign. | A live majority never elected a leader | 1 seed in 100,000 | Such a replica does not set the floor. |
| A leader whose clock was behind never saw an object as overdue, so a lost reminder was never repeated. | A lost copy was never listed | 1 seed in 7,200 | It also reminds holders of tenures that begin in the future. |
| The next probe of a transfer was scheduled with the slowdown of one moment, up to 128 s ahead. | Abandoned transfer stayed pending | 54 seeds in 95,000 | The interval is scaled at each tick. |
| An offer sent during a brief slowdown waited 80 s for a silent peer. | P5 missed | 2 seeds in 100,000 | Scaled timeouts stop at 30 s. |

The three that lose data were not found by random seeds. Each needs a message or a failure to outlast a restart or a recovery.

The first fix for the vote wrote the new term to the log. That write advanced the replica's watermark to the value of the lost one
and hid the evidence, which the second script showed. The fix now writes nothing.

Four other kinds of failure were the simulator's own: twice its client refreshed the directory only from a peer that had moved; a
paused peer announced two states in the wrong order; and the oracle did not allow for a `Prepare` that names an obsolete and the
current copy of one object.

## Planted bugs

All 25 are caught. Each is a build overlay, so production code has no hooks.

| Caught by random seeds | First failing seed |
|---|---|
| Commit before fsync; second stream replaces a finished copy; no deduplication of writes | 1 |
| Store does not cancel a handoff; no reconciliation after restart | 2 |
| Former holder may prepare | 3 |
| Wipe of a pending copy | 6 |
| Sender wipes without a verdict | 16 |
| Precondition not checked at commit | 18 |
| Delete does not cancel a handoff | 26 |
| Receiver wipes on commit timeout | 27 |
| Wipe on unknown | 44 |
| Acknowledgement before fsync | 79 |
| Read without `ReadIndex` | 280 |

The other 11 are assigned to scripts. Three survived at first. "No restart check" passed 2,000 seeds; a script catches it. "Sender
wipes without a verdict" passed because the oracle excused the wipe of a corrupt copy, which it no longer does. The hot-key script
passed without delayed stores at 11 peers and 8 writers, and now has 80 and 16.

## Results

Seeds 1,001 to 101,000 at commit d84599d: no failure, in 7 minutes on 11 cores of a shared machine. They contain 593 million events,
3.3 million handoffs, 2.0 million stores, 546,000 crashes, 429,000 configuration changes, 61,000 old disks and 19,000 empty ones.

`TestPopulation` destroys 1.25% of the peers, alerts a sixth, and 3 s later splits the network 60/40 for 45 s. It has 2 objects per peer.

| Peers | Commit | Events | Fleeing peers empty after the heal | Wall time | Result |
|---|---|---|---|---|---|
| 12,000, seed 1 | 9fc88c3 | 17.1 million | 9 s | 23 min, 27 GB | Passed |
| 3,000, seed 2 | 8d4c16b | 3.3 million | 4.5 s | 108 s | Passed |
| 3,000, seed 3 | 8d4c16b | 3.4 million | 7.75 s | 75 s | Passed |

## Not covered

The real transport, disk stores and client library do not run here; the simulated client is a second implementation of the protocol.
Streams do not share bandwidth, and disks never fill. Recovery runs only in scripts, without concurrent writes. Revocation is not simulated.

Two windows remain by reasoning, and have no test. A rolled-back replica that resumes and then writes can catch up with a lost
watermark before it hears of it. And a recovery can adopt a copy whose wipe is running at that moment, if the peer still lists it.

## Random recoveries

Four of seven faults in the core review needed a group recovery, which no random seed ran. `TestRecoverySeeds` now destroys a group's majority under
load and recovers it, with holders away and with interrupted and repeated runs. Writing it exposed these faults. The first six each have a script and a planted bug.

| Fault | Effect | Fix |
|---|---|---|
| A later generation accepted an earlier run's `Adopt` or `FinishRecovery` | Last copy wiped | Both carry the generation. |
| The administrator's directory lacked a recent joiner that held the last copy | Last copy wiped | Recovery pulls the directory from every peer. |
| A survivor had missed a whole generation | An adopted copy became obsolete | See `ledger/recovery.go`. |
| A copy was adopted after its wipe had been ordered | Record without a copy | `ListCopies.Fence`. |
| Adoption cleared the report of a corrupt copy | Not listed | It is reported again. |
| A holder had lost an unrecovered copy | `danger` never ended | See `holder/reconcile.go`. |
| Two runs could choose one generation number | Two logs | A new generation needs answers from more than half of all peers, which narrows the window. |

37,513 seeds ran before the sixth fix, with no safety violation. Four did not converge: one was that fault, and three were a wrong guard in the scenario.

`TestPopulation` passed with 12,000 peers under two more seeds at commit `6ca2201`, in 14 minutes each.

## Review

By models that wrote none of the code, before wire version 2.

- Four of the seven faults that the first reading of the core found need a recovery, which the random runs did not start at that time. They are in `group-recovery.md` and `copy-storage.md`.
