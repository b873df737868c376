# Storms and splits at 12,000 peers

## Problem

At `84893f1` the archive collapsed after a split on 100 machines: it answered 10% of the reads, needed 90 s to recover, and held objects past their limit.
A storm took 48 s, and rotation saturated at 381,000 handoffs a second. [gossip-budgets.md](gossip-budgets.md), [fewer-mechanisms.md](fewer-mechanisms.md),
[start-pacing.md](start-pacing.md) and [paced-streams.md](paced-streams.md) describe the changes. This entry has every run that followed them.

## Runs

[The last section](#figures-before-parity) describes the workload. Runs 2, 3 and 5 shared their machines. About a tenth of the machines lost over 10% of their time to other guests,
and runs 2 to 5 overlapped with other runs of ours, so small differences prove nothing.

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Code | `990985d` | `1236323` | `ea4688d` | `e7863fa` without `59fbfd4` | `3ba29ed` |
| Limits of pacing under an alert, and in rotation | 10, 45 s | 10, 45 s | 10, 45 s | 25, 45 s | 25, 120 s |
| Steady CPU per peer | 0.41% | 0.38% | 0.41% | 0.35% | 0.43% |
| Storm: median and last empty disk | 14, 27 s | 23, 43 s | 20, 35 s | 22, 38 s | 16, 27 s |
| Storm: reads answered | 99.5% | 97% | 97.7% | 98.7% | 99.6% |
| Heal: seconds until 99% of the reads are answered | 15 | 28 | 27 | 25 | 20 |
| Handoffs/s and reads answered with a 50 s epoch | 798,000; 99.5% | | 661,000; 91% | | |
| The same with a 20 s epoch | | | 674,000; 88% | | 732,000; 97% |
| Age of the archive at the audit | Under an epoch | 11 minutes | Under an epoch | 11 minutes | Under an epoch |
| Violations | None | **71 wrong answers** | None | None | None |

The runs with short epochs began with the whole archive overdue, and had no audit. They show throughput, not timeliness.

**Run 2 does not count.** Its readers started before the slowest machine had stored its share. They got "not found" for objects that did not exist yet, and the late import then replaced
some of their overwrites. We restarted the readers; the 71 answers are from after that. All 13 objects that we looked up were in that machine's groups, and the 9 whose groups answered had last been
written while it was importing. The audit covered 94 of 100 shards, and found nothing. Later runs waited for every import.

**Run 2 also found a fault.** After the storm a peer needed 0.68% of a core, and the read p99 stayed at 1 s. Of 400 witnesses, 58 had no lease. A peer whose first check had been completed
by late replies never made another, and as a witness marked each answer as isolated. Clients then compared views for about a third of their reads. With the fix, run 3 returned to 0.46% and 70 ms.

## On 1,000 machines

One run at `3ba29ed` had 12 peers and a load generator on each one-core machine. It lasted 170 s: an alert at 12 s, a 60/40 split from about 60 to 125 s, and power loss on 50 machines at about its end.
It had no whole epoch, no short epoch and no mass loss. **It failed, and does not count.**

| | Result |
|---|---|
| Storm | Half the disks were empty after 28 to 31 s. The rest ran into the split, and 97 of the 1,906 peers that had begun were not empty at the end. Reads fell to 80%. |
| Heal | 9 to 41% of the reads were answered in the 40 s that remained, and 138 groups still had no sampled majority. |
| Wrong answers | 214, all "not found". The 213 whose names were recorded belong to four groups, whose import our script had interrupted. |
| Audit | 472 of 1,000 shards ended in time, with no missing object and **1,536 duplicates**. Every recorded example was on one of two machines. |
| Read-back | 323 objects were refused. |

The virtual network lost links by itself: 2 machines were partly unreachable before the faults, and 12 at the end, among them those two. A sender that is cut off keeps its copy,
which would explain the duplicates, but we could not confirm that they were wiped later. The slow recovery is unexplained. It is much worse than on 100 machines.
One difference is that 1,000 clients, not 100, compare views and pull the directory.

## Profile

Shares of one machine's samples in run 1, from `perf`:

| | Steady | Storm |
|---|---|---|
| All 120 peers | 12.6% | 53.3% |
| of which TLS handshakes and dials | 3.1% | 13.3% |
| garbage collection, scheduler and `sysmon` of 120 Go runtimes | 4.3% | 12.8% |
| reading and writing control messages | 1.8% | 5.3% |
| sending, receiving and storing objects | 0.8% | 8.7% |
| Raft, ledger and witness log | 0.7% | 4.2% |
| Virtual network | 5.5% | 12.3% |
| Kernel workers | 2.9% | 10.0% |
| Load generator | 3.0% | 4.8% |

A storm moves 6.7 million objects. At the 55 µs that a handoff costs among 100 connected peers, 400 cores would need about a second.
Here nearly every batch of 250 objects needs one or two handshakes, and the machines peak at 490,000 to 600,000 handoffs a second. So the headroom is in handshakes and in the
runtime's wakeups, not in the protocol. Larger batches would halve the handshakes, but coarsen the placement.

## With cheap splits

[cheap-splits.md](cheap-splits.md), [wakeups.md](wakeups.md) and the end of [start-pacing.md](start-pacing.md) describe the next changes. Runs 7 to 9 are of one commit, `e1725bc`, and 8 and 9 shared their machines.
Reads now count in the interval in which they began, and without those whose holder's machine refused the connection. The bytes of earlier splits were divided by too few peers, and so overstated by about a third.

| Run | 6, at `63139b7` | 7 | 8 | 9 |
|---|---|---|---|---|
| Storm: median and last empty disk | 14, 29 s | 16, 25 s | 15, 34 s | 16, 27 s |
| Storm: reads answered; kB for a peer | 99.90%; 549 | 99.88%; 506 | 99.87%; 474 | 99.81%; 485 |
| Start of the second interval after the heal | 3 s | 4 s | 2 s | 4 s |
| Reads answered in that interval, and in the next | 98.7, 99.95% | 98.3, 100% | 96.5, 99.95% | 99.0, 100% |
| Split and heal: kB for a peer | 552 | 536 | 531 | 543 |
| Overload: handoffs/s, reads answered, elections in 30 s | 907,000; 98.1%; 14 | 998,000; 99.3%; 3 | | |
| Age of the archive at the audit | No audit | 13 minutes | Under an epoch | Under an epoch |
| Violations | None in 99 of 100 shards | None | None | None |

The last disk omits peers that churn killed during their evacuation. In runs 7 and 9 churn removed one of them for good, with copies on its disk.

Run 10, at `972128e`, repeated run 7 on 250 machines with 3 vCPUs, which was the largest that we could still afford. [The last section](#on-250-machines) has its figures.
With 16 peers on a vCPU instead of 30, the storm took 15.4 s instead of 25 to 34, and the 20 s epoch caused no election. So those misses follow the processors, not the number of machines.
Its alert, split and power loss fell within the first epoch plus 60 s, and did not follow it.

The failed heal on 1,000 machines now has two probable causes, neither of which we could test at that size. Its 2,000 isolated client sessions drew new candidates for every comparison of views,
and so `GetView` was a quarter of all handshakes. And above 256 machines, the virtual network needs seconds to restore a link that has been idle for 30 s.

## What remains

- **A heal still saturates the processors for about 8 s.** A peer makes 14 handshakes in 15 s: a quarter each for reads and for leases, and a third for handoffs. On these machines one costs about 3 ms, of which
  60% is asymmetric cryptography. Most replace connections that the split broke, so the next gain needs connections that outlast it.
- **A storm is bounded by its slowest machines.** The median disk is empty after 15 s, while the median machine is a sixth idle.
- **The bytes of a split** are mostly ordinary work, at 2.8 kB/s or 265 kB. Reports of absence and their refutations add about 130 kB.
- **Overload still causes elections**, 12 in 100 s among 1,024 groups. In an earlier log, the connections of saturated machines broke, or a leader paused for 3 s without a warning gap.

## Figures before parity

12,000 peers, 40 million objects of 4 KiB and 1,024 groups on 100 virtual machines with 4 vCPUs, through `scripts/fleet-run.sh`. There were 3,000 verified reads and 30 overwrites a second,
and 5% of the peers an hour were killed. Each run alerted 2,000 peers, switched them off, and split the rest 60/40 for 70 s. Round trips of 3 ms and an MTU of 60,000 favour it; 30 peers on each vCPU do not.

These are three runs at `e1725bc`. No answer was wrong, and each audit of all 40 million records found none missing, duplicated or overdue.

| | Steady, in the long run | 35 s from the alert | Split | 20 to 30 s, from 2 to 5 s after the heal |
|---|---|---|---|---|
| Handoffs/s | All that were due | 258,000 | 21,000 in the groups that could be sampled | 154,000 (154,000–188,000) |
| Reads answered, without dead holders | 100.00% | 99.87% (99.81–99.88) | 31% | 99.59% (**99.41**–99.83) |
| Read p50 | 11 ms | 25 ms | 2.2 s | 17 ms |
| Read p99 | 51 ms | **1.8 s** (1.4–1.8) | 5.5 s | **3.9 s** (3.0–4.2) |
| CPU per peer, share of a core | **0.33%** | 0.9% | 0.6% | 0.8% |
| Resident MB per peer | **38** | 41 | 40 | 42 |

- The last disk was empty **27 s** (25–34) after the alert, apart from peers that churn had killed. The backlog was gone **15 to 20 s** after the heal. The target for each is 15 s.
- The other targets are 99.5% of the reads and a p99 of 1 s in a storm and after a heal, and 0.17% of a core and 30 MB for a peer.
- One run lasted longer than an epoch plus 60 s. Its longest hold duration at a sample was 587 s before the split, and 674 s for an object that the split had blocked.
- A peer's messages had 485 kB (474–**506**) in the storm, and **536 kB** (531–543) in 95 s of the split and its heal, without documents and snapshots. The target is 500 kB.
  Of those, 20 and 41 kB answer the benchmark's sampling. About 25 and 31 TLS handshakes, of 4.2 kB each, come on top.
- The import stored 423,000 objects a second (415,000–468,000).

The long run went on with a power loss on 5% of the machines, after which both audits were clean, and with two further phases.

**Overload.** With a 20 s epoch, 2,000,000 handoffs a second are due. In the last 30 of 100 s it completed 998,000 a second, answered 99.3% of the reads, and had **3** elections.
No peer announced a false fault. In the first 10 s, just after 2,000 empty peers had returned, it answered **87%**. The targets are 800,000, 99% and none.

**Mass loss.** 16 machines were killed, and their peers revoked. The 29 groups without a majority were rebuilt after 40 s, against a target of 60 s.
They stayed closed to reads, because 32 peers that churn had killed were not revoked.

### On 250 machines

One run at `972128e` had the same archive and all phases of the long run, on 250 machines with 3 vCPUs. No answer was wrong, and both audits were complete and clean.

| Phase | Result |
|---|---|
| Steady | **0.39%** of a core and **38 MB** for a peer |
| Storm | Last disk empty after **15.4 s**; 100.00% of the reads answered, with a p99 of 0.43 s |
| 25 s from 2 s after the heal | 99.97% answered, with a p99 of **2.6 s**; backlog gone after about 15 s |
| Longest hold duration at a sample | 638 s, directly after the split |
| Last 30 of 100 s with a 20 s epoch | **1,981,000** of 2,000,000 handoffs a second; longest hold 55 s; 100.00% of the reads; no election |
| A sixth of the machines lost | 26 groups rebuilt after 38 s, and closed to reads as above |

**No run on 1,000 machines has passed.** One short attempt with earlier code [failed](#on-1000-machines), and has not been repeated.
