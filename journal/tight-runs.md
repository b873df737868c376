# Full scale on 400 cores

## Question

Both runs with 12,000 peers on 200 machines with two cores [failed](where-the-time-goes.md), and the changes that followed them have run only on 1,000 cores.
Does the archive keep every promise at 30 peers for each core, through churn, a storm, a split, a power loss and departures of holders directly after their writes?
Is every overwrite and every document of the departed peers read back? One machine cannot show it: among a few hundred peers most connections are open, and at full scale nearly every exchange needs a handshake.

Run 1 asks the smaller question on 12 machines: what do the processors do at that density, beside a virtual network that runs on the same cores?
It left the first question open: 720 peers have 64 groups, so their repairs after a split are not paced, and their directory is small.
Run 3 asks, on 12 machines again, whether a starved leader causes the refusals of run 2, and whether a transfer of its leadership ends them. On one machine, the other work starves all peers alike.
Run 4 repeats the first question with the staged commit and the fixes below, and lasts for an epoch plus 80 s after the heal.

## Method

`scripts/fleet-run.sh` ran 60 peers and a load generator on each machine. The alert came at 50 s, and the 60/40 split lasted from 130 to 200 s. The machines without a load generator, 5% at full scale, lost power at the heal, and restarted 20 s later; in run 2, 40 s.
From 240 to 390 s, a machine destroyed the first of its peers that got a write of its own load generator, once that write was confirmed and one `stat` had named the holder.
The read-back covered every overwritten document, every document on a departed peer, and 0.1% of the others, two at a time on each machine. The limits are [those of the earlier run 2](where-the-time-goes.md#method).
The machines' speed varies: in the read-backs, the slowest tenth lost a third of its time to other guests.

## Every run

| Run | Rehearsal | 1 | 2 | 4 |
|---|---|---|---|---|
| Code | `b7a371d7` | `b7a371d7` | `c3e5cd06` | `d7448973` |
| Machines; peers; documents | 4 cores; 72; 20,000 | 12; 720; 2.4 million | 200; 12,000; 40 million | The same |
| Load, s | 250 | 340 | 480 | 880 |
| Departed peers; directly after a write | Not noted; 0 | 9; 8 | 55; 21 | 71; 12 |
| Their documents; of those, read back | 159; **157** | 36,392; all | 217,220 of 54 peers; all | 276,169; all |
| Read-backs; refused at first | 4,890; **2** | 39,256; **4** | 268,397; **103** | 336,490; **2** |
| Wrong answers; missing, duplicated or overdue in the complete audit | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Stranded in the audit | **2** | 0 | 0 | 0 |
| Storm: no document on 90%; last empty disk, s | | 32; 38 | 65; over 100 | 41; 61 |
| Storm: reads; writes answered | 100%; 21% | 99.4%; 78% | 97.2%; 46% | 98.8%; 75% |
| Storm: two-copy p99 | 7.5 s | 9.7 s | 16 s | 12 s |
| 10 to 40 s after the heal: reads; writes answered | 93%; 8% | 98.3%; 51% | 93.8%; 46% | 96.0%; 62% |
| Largest peer, MB | 102 | 166 | 166 | 157 |

The rehearsal's 30 writes a second saturated its cores. It preceded the staged commit, and the one lost document that we traced had an overwrite with an unknown outcome, which had ended the confirmed version.
In run 2 the list of departed documents was collected one departure too early, and 72 alerted peers had not been seen to finish when the split ended. A first start of run 4 lacked its settings, and started no peer.

**Run 4 lost nothing, and its two refusals were answered when repeated.** By the benchmark's rule it still does not count. Runs 2 and 4 are one run each, on different machines, and the staged commit
and cheaper writes lie between them too. So they do not separate the gains of the changes below.

## Where the time went

| Phase | Limit, s | Run 2: half, 90%, last, s | Run 4: the same | Peers | Load generator | Virtual network and kernel | Taken by the host | Idle | MB/s sent | Disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Load | 20 | 127, 171, 421 | 120, 141, 330 | 27% | 14% | 24% | 11% | 24% | 12 | 9% |
| Protection, from the first load's end | 61 | 341, 353, 470 | 396, 473, 825 | 36% | 2% | 26% | 14% | 23% | 10 | 10% |
| Steady rotation | 0.9% of the cores | | | 16% | 3% | 18% | 14% | 48% | 3 | 5% |
| Storm: documents gone | 3.4 | 34, 65, 79 | 25, 41, 55 | 37% | 5% | 35% | 16% | 8% | 13 | 12% |
| Storm: disk empty | 6.8 | 63, 73, 100 † | 42, 51, 61 | 31% | 4% | 38% | 15% | 12% | 12 | 11% |
| 10 to 40 s after the heal | 1.1 for the backlog | 99% of the reads from 35 s on | From 25 s on | 35% | 6% | 31% | 14% | 14% | 6 | 8% |
| Read-back | Not counted | 131, 142, 205 | 141, 154, 185 | 22% | 9% | 26% | 14% | 29% | 4 | 4% |
| Audit | Not counted | 108, 113, 140 | 106, 117, 132 | 24% | 4% | 22% | 14% | 36% | 4 | 5% |

The shares are run 4's means over all machines up to the 90%. Waiting for the disk, at most 1.3%, is part of "Idle". [performance.md](../docs/performance.md#full-scale) has the typical and the slowest requests.
† Of the 1,928 peers that were seen to finish.

**In a storm the machines are busy, and elsewhere the tail is slow machines.** The last tenth of the loads lost 23% to the host instead of 11%, and that of the read-backs 32% instead of 14%. In the storm it used its machines like the others.

`perf` on two machines in run 2's storm gave the peers 54% of the samples, the virtual network 15%, kernel workers 9% and the load generator 8%. The peers' own profile is flat:
handshakes 19%, marking 9%, receiving objects 8%, Raft and the ledger 6%, `sysmon` 5%, the witness log 4%, sending 3%, the scan for concentrated shards 2%, and the census for the benchmark's samples 2%.

## Changes

| Change | Its own gain |
|---|---|
| [Snapshots bypass Raft](bugs/new-witness-cloned-its-snapshot.md) | An installation allocates 2 instead of 5 times the snapshot. The largest peer hardly changed. |
| [Fewer declined offers](bugs/half-the-offers-were-declined.md) | In the simulator, 1.00 instead of 1.39 offers for parity, and 1.26 instead of 2.94 in an evacuation. In the storm, 1.6 instead of 1.9 handshakes of offers for each of a receiver's checks; no gain was visible when steady. |
| [Spread checks of reachability](bugs/address-checks-stayed-in-step.md) | They were 3.8 of the storm's 34 handshakes, and are no longer among its main causes. The total stayed at 34, with more for transfers and new leaders. |
| A scan for concentrated shards pauses four times as long after one that found none | Not measured. The scans took 2.3% of the peers' time. |
| [A starved leader yields](bugs/starved-leader-refused-decoding-reads.md) | See below. |

## Starved leaders

All 103 refusals of run 2 concerned four holders, and those that name a group name three. Each group's refusals were one burst, of about 10 to 15 s by the positions of their documents in the read-back.
The leaders of two were on machines with at most 7% of idle time. The third had an idle one afterwards, and we did not find its predecessor. A decoding read asks the leader once, and each of its eight sources asks it again.

Run 3 had 600,000 documents, and decoded 5,000 or 10,000 of them. Each row is one trial. From the third row on, the peers of two machines shared one processor with a real-time process.

| Leader yields | Starvation | Refused at first | Transfers; leaders on the starved machines |
|---|---|---|---|
| Never; then as in the next row | Four busy loops at a high priority, on one machine | 13, all because the next trial killed the peers; 0 | 0 |
| After three polls over 300 ms, to a voter whose slowest peer takes a third of that | Twelve such loops, on three machines | 0 | 0; 15 |
| The same | 60% of that processor taken | 0 in the two shards that finished | 0; 24 |
| The same | 80% | 80 | 1; 24 |
| After three over 60 ms, by the voter's typical latency | 80% | 84 | 3; 16 |
| **After two over 100 ms, and without waiting for a heartbeat's answer** | 80% | 63 | 17; 17 |

**Wrong guesses.** Busy loops starve nothing, because Linux runs a process that has slept first. The first rule passed in the simulator and hardly ever fired on real processes.
Healthy leaders' first answers took up to 58 ms, and starved ones' mostly 0.15 to 4 s. With 80% taken, the other sources on those machines are starved too, so run 3 shows the cause, and only a small gain.
A leader on a limited uplink keeps its term, because any successor would inherit its traffic: without that, `TestSlowLinksCauseNoElectionAndNoLateHandoff` had three elections.

In run 4, about 640 leaders yielded in the storm, 820 in the split and after the heal, and 3 to 60 a minute later. Groups that missed a sample fell from 104 to 24 within 15 s of the storm's peak, whereas run 2 stayed near 100 for as long.

**What it cost.** Encoding the import slowed every leader, and 4,500 yielded in five minutes. The 90% of the protection came two minutes later than in run 2. Since `bab71be8` a leader keeps its term while over 256 documents lack a stripe.
That has run only in the simulator. It is this entry's only change after run 4.

## What stands in the way

- **A storm needs about 45 s of the processors' idle half,** for documents and parity together, so no pacing gives 7 s. The peers do about half of that work, and no item of theirs exceeds a fifth.
  The early evacuations' parity competes with the late ones' documents: in run 2 four fifths of the documents had left after 25 s, and the rest needed 54 s more. Holding parity back was not tried.
- **The two-copy window** follows the queues of saturated machines, in a storm and after a heal. It is 0.3 to 0.4 s otherwise.
- **The largest peer** is a witness that is installing a snapshot or writing a checkpoint, as far as heap profiles of run 2 show. Those of 120 MB had 40 to 60 MB live, and the log still copies a snapshot into its record and its frame.
- **The last 4,000 imported documents waited for parity for up to 15 minutes** in run 4, in about 20 groups, and often 256 at a time. The logs of those that we read have derivations that failed for one holder, and many changes of leader.
  The simulator later showed [one cause of such a wait](bugs/one-holder-delayed-the-parity-of-others.md); we have not rerun it at this size. None of those holders departed meanwhile, or the audit would have had stranded documents.
- **Holds after the heal are at their limit.** 60 s after it, three peers that had not lost power had held a document for 666 to 669 s, which had become due in the split's last seconds. We do not know when their groups regained a majority.
  The longest hold on any running peer was 720 s, 65 s after the heal and 45 s after the restarts. From 85 s after the heal none exceeded 629 s at a sample.
- **A peer that has lost power asks all 1,024 groups,** as [designed](group-index.md). After 500 such restarts, that was a fifth of all handshakes for several minutes.
