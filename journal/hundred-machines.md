# Two runs on 100 machines

The second run checked the fixes that followed the [run on 1,000 machines](thousand-machines.md). Both had 12,000 peers on 400 vCPUs, and each is one run.
[The last section](#the-second-run-in-full) has the second in full.

| | `5b5dd76` | `1195ceb` | Probable cause of the change |
|---|---|---|---|
| CPU per peer, steady | 0.42% | 0.34% | Fewer handshakes and collections ([connections.md](connections.md)) |
| Resident memory per peer, steady | 39.6 MB | 40.9 MB | Not found; see below |
| Handoffs/s with a 60 s epoch, of 666,667 | 531,000, with 496 elections | All, with none | The same, and [overload-collapse.md](overload-collapse.md) |
| Elections in the storm | 955 | 192 | [leader-stalls.md](leader-stalls.md) |
| Last evacuation | 40 s | 36 s | The same. The machines are still saturated. |
| Most connections of a peer without a seat | 488 | 165 | Eviction above 160 |
| Sharded audit | 1,427 groups unchecked | Complete, twice | [audit.md](audit.md) |

The phases differ: the first run had the 60 s epoch before the storm, measured it from the moment of the change, and began its split during a second alert.

**Memory now misses its target by 2%.** The suspect was the heap's moving average. Restarting peers without a seat on four builds, inside the running archive, gave 11.7 MB of anonymous memory
with the average, 11.4 MB without it, and 11.5 and 11.6 MB with two dead bands. That is too little, and freshly started peers are a poor sample. At the end of the run, one machine's peers without a seat had 14.5 MB,
and its witnesses 39.6 MB, beside 17 MB of shared file pages each. The next saving is therefore in the ledger: a record with its name and index entry has three allocations.

**Found and left:** 12 read-backs were refused while other shards were auditing, because 100 shards list 40 million records in 45 s and saturate the leaders. `alert` printed a line for each of
at least 150 peers that did not confirm the order, although nearly every peer had begun to evacuate within seconds; some may have been switched off first.

## An earlier estimate of growth, on one machine

It suggested a growth of 1.3 times, but measured only the first minute after a load. The side-by-side run gave 1.17.

One AMD EPYC with 32 vCPUs and 125 GiB, at commit `f4aa272`. Each peer has the full-scale load: 3,333 objects of 4 KiB and a 10-minute epoch, with groups, reads and
overwrites in proportion. No run lost, duplicated or misread an object, or had an election, and every read was answered. For 1,200 peers:

    custody bench --peers 1200 --groups 102 --objects 3999600 --epoch 10m --reads 300 --writes 3 --warmup 15s --duration 40s --verify 0.001

| Peers, groups | 300, 26 | 1,200, 102 | 2,400, 205 |
|---|---|---|---|
| Runs | 3: median (range) | 2: both | **1** |
| Committed handoffs/s; due | 1,710 (1,610–1,940); 1,666 | 6,880 and 6,900; 6,666 | 13,500; 13,332 |
| CPU per peer, share of a core | 0.20% (0.19–0.21) | 0.22% and 0.20% | 0.26% |
| Resident MB per peer, mean | 35.6 (34.9–39.2) | 32.6 and 33.0 | 33.3 |
| Resident MB, largest peer | 103 (98–104) | 82 and 79 | 92 |
| Connections per peer, mean | 51 (50–53) | 36 and 42 | 36 |
| Most connections of a peer without a seat | 58 (53–63) | 110 and **209** | 93 |
| Read p99, ms | 5.4 (5.4–6.4) | 10.3 and 6.4 | 29 |
| Seconds to create and start the archive, until every group has a majority | 3.1 (3.1–3.2) | 8.3 and 9.5 | 16.4 |
| Bulk load, objects/s | 103,000 (100,000–135,000) | 66,900 and 88,800 | 80,600 |

With eight times the peers, mean memory and connections per peer do not grow, and CPU per peer grows 1.3 times. The targets for a peer are 0.5% of a core, 40 MB in the mean,
and 200 connections without a seat, which one run **missed**. The 40 s lie early in the first epoch, so they are not the steady state: the fullest peer
still has 1.7 to 2.2 times the mean, and no tenure has reached an epoch.

## The second run in full

12,000 peer processes, 40 million objects of 4 KiB, 1,024 groups, default settings, on 100 virtual machines with 4 vCPUs (AMD EPYC), 16 GiB and
120 peers each. Each machine generated its share of 3,000 verified Zipf reads and 30 overwrites a second. Until shortly after the heal, 5% of the peers an hour were
killed: half returned after 45 s, and new peers replaced the rest. This is **one run**, at commit `1195ceb`, with `scripts/fleet-run.sh` and
[`bench merge`](../docs/benchmark.md#many-machines). The load took 89 s. No answer was wrong.

![Handoffs, hold duration, pending transfers, groups, reads and per-peer cost until the first audit](../docs/images/full-scale.svg)

| | Steady, 10-minute epoch | Alert on 2,000 peers | 60/40 split | Heal | 60 s epoch, with the 2,000 back |
|---|---|---|---|---|---|
| Measured for | 640 s | 30 s | 60 s | 90 s | 100 s, from 90 s after the change |
| Handoffs/s | **66,667** counted: all that were due | 286,000 | 32,700 in the groups that could be sampled | 95,200 | **666,667** counted: all that were due |
| Longest hold duration on a running peer | 647 s (a peer that was down for 45 s counts) | 619 s | 652 s | 705 s | 62 s |
| Pending transfers, peak | 26 | 6,249 | 73 | 1,598; 12 in the third 10 s | 386 |
| Groups that did not answer within 9 s, peak | 0 | 28 | 464, as seen from a random side | 13, then 1, and 0 in the third 10 s | 0 |
| Reads answered | 99.81%; the rest were on dead holders | 95.8% | 34.6% | 94.1% | 99.62%; the rest were on dead holders |
| Read p50, p99 | 12 ms, 69 ms | 51 ms, 6.0 s | 15 ms, 4.6 s | 17 ms, 5.5 s | 22 ms, 233 ms |
| Two-copy window p99 | 117 ms | 8.9 s | 196 ms | 3.0 s | |
| CPU per peer, share of a core | 0.34% | 1.22% | 1.13% | 0.62% | 0.91% |
| Resident memory per peer, mean (max) | 40.9 MB (97) | 48.0 MB (181) | 48.6 MB (167) | 48.1 MB (178) | 46.7 MB (89) |
| Connections per peer, mean (max without a replica) | 53 (110) | 65 (160) | 69 (165) | 91 (163) | 124 (160) |
| Elections, witness replacements | 13, 46 | 192, 867 | 208, 1,076 | 112, 408 | 0, 0 |

- **Missed here:** the memory target of 40 MB, the read p99 of 10 ms (50 ms in a storm), the two-copy window of 50 ms plus three round trips, and the evacuation
  within 30 s. The cleanup after the heal took between 10 and 30 s, against 15 s; the samples are too coarse to tell.
- Hold durations above 660 s occur only just after the split. The sampling does not tell which of those objects had a majority.
- **Evacuation**, from the alert to an empty disk, replicas included: median 20 s, p99 29 s, last 36 s, apart from one peer that was down at the alert and finished at 60 s.
  The storm saturates the machines for about 20 s. Each of the 1,991 peers was killed as soon as it reported safe, and `inspect` found no copy on any.
- **Two audits**, after the heal and after the 60 s epoch, ran on 100 shards during rotation; the first took 49 s. Each checked all 40,000,000 records and found none missing, duplicated or
  overdue. About 230,700 objects were stranded, on the 67 peers that the run had removed for good. `status` took 8 s.
  In an earlier such run (`5b5dd76`), an audit from one machine took 90 s and 1.0 GB, and `ls` streamed 170,000 names a second in 260 MB.
- Of 98,734 read-backs, 515 were on dead holders, and **12 were refused for lack of a majority** while other shards were already auditing; repetition answered all but one.
  `bench` counts such a refusal as a violation, so by its rule the figures up to the first audit do not count.
- The fullest peer had 1.27 times the mean in the steady phase.

**Growth.** At the same time, ten more such machines ran a separate archive with a tenth of everything: 1,200 peers, 102 groups, 4 million objects, 300 reads a second, and the same churn.

| Steady phase | 1,200 peers | 12,000 peers | Ratio |
|---|---|---|---|
| CPU per peer, share of a core | 0.292% | 0.341% | **1.17**; target 1.25 |
| Resident memory per peer, mean | 36.5 MB | 40.9 MB | 1.12 |
| Connections per peer, mean | 37 | 53 | 1.4 |
| Read p99 | 45 ms | 69 ms | 1.5 |

**What this hardware flatters:** 4 KiB objects, round trips of 3 ms, a 60,000-byte MTU, an fsync below 1 ms, and 17 MB of each peer's resident memory shared
between processes. Each machine has its own most popular objects, so no key is as hot as with one generator. **What it hinders:** 30 peers share a vCPU, where a
volunteer has a whole computer, and the virtual network uses the same vCPUs.

**Beyond capacity**, reads suffer first. With 60 peers a vCPU, a cold start of 1,200 peers whose objects were all overdue drained its backlog in three minutes, but answered
under an eighth of the reads in the first two ([overload-collapse.md](overload-collapse.md)).

### Slow links and power loss

One run at commit `cd7ce0c`: 108 peers on 9 machines with 1 vCPU, a 1,500-byte MTU, 60 Mbit/s and 1,000 disk operations a second per machine, and 80 ms
between two sites. They held 10,000 objects of lognormal size (mean 200 KB) with a 90 s epoch, under 5 reads and 5 overwrites a second from a tenth machine.
Every due handoff completed, with a longest hold duration of 105 s, a read p99 of 3.1 s, and no election. An alert on 18 peers emptied them in 37 s.
The machines then lost power three times, twice all at once, which discarded unsynchronized writes. The longest hold duration was 130 s. Afterwards all
10,000 objects read back in their last acknowledged version, and the audit found none missing or duplicated.

### Towards 100,000 peers

This is arithmetic, not a measurement. With 3,333 objects a peer and 8,500 groups, the work of a holder and of a group stays as above. The directory does
not, because every peer keeps and receives all of it: it takes [5.8 MB](figures-before-parity.md#absent-and-faulty-peers), and one change every 3 s becomes
three a second. The first limit is the commands that ask every
peer from one machine: `status --all-peers` would take about 70 s and an unsharded audit 12 minutes. With 8,500 groups, some group loses its majority 8 times as often.
