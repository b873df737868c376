# The run on 1,000 machines

The same script first ran on 10 machines at the same commit, with a 1,500-byte MTU. For the load and the first five minutes, a packet filter held every
new TCP connection for 2 s. That caused no election and no witness replacement, raised the read p99 to 4.2 s, and made 1% of reads time out.

| | 100 machines, 120 peers each | 1,000 machines, 12 peers each | Why |
|---|---|---|---|
| CPU and memory per peer | 0.42%, 39.6 MB | 0.42%, 39.7 MB | The cost follows the population, not the machines. |
| Read p50, p99 | 12 ms, 90 ms | 30 ms, 158 ms | Probably first packets: a generator with 3 reads a second rarely has an open connection. |
| Evacuation, median and last | 26 s, 40 s | 16 s, 36 s | 2.5 times the CPU per peer. |
| Elections in the storm | 955 | 500 | About 170 are transfers of leadership. Fewer leaders starve, but some still do. |
| Load | 0.3% of the stores repeated | 256 of 40 million repeated | Each shard loaded whole groups. |

## Faults

**None of the fixes was rerun on 1,000 machines.** All were in a second [run on 100 machines](hundred-machines.md) with the same population, which has no slow first packets.

| Fault | Cause | Fix | Regression test |
|---|---|---|---|
| The sharded audit left 17 groups unchecked, and called about 100 running peers unreachable. | About 1% of first contacts missed one probe of 6 s, which excluded the target from the whole audit. | Ask again for 30 s ([audit.md](audit.md#transient-failures)). | `TestAuditWaitsForGroupAndPeersThatMissTheReplyTimeout`, `TestAuditWaitsForRestartingHolder` |
| `status` did not finish in 45 s on 1 vCPU. | 12,000 handshakes, 1,024 at a time, which also queued past their own timeout. | Fewer at a time, and no new poll after 10 s. | `TestStatusCountsUnpolledPeersSeparately` |
| A peer without a seat had 927 connections. | Clients pulled the directory from the profile's 32 contacts, and idle inbound connections stayed ([connections.md](connections.md)). | Contacts come last; eviction above 160. | `TestRefreshPrefersNoContact`, `TestOnlyAPeerWithoutASeatEvictsIdleClients` |
| 500 elections in the storm, where 170 are needed, and a last evacuation of 36 s. | The leader encoded a whole snapshot in one event ([leader-stalls.md](leader-stalls.md)). | Encode in parts; wait longer for a slow leader. On 100 machines the last evacuation still takes 36 s, on saturated CPUs. | `TestLeaderEncodesALargeSnapshotOverSeveralEvents`, `TestLeaderWhoseHeartbeatsAreLateIsReplacedOnlyWhenTheyStop` |
| "One group" did not answer for 20 s after the heal. | It was two groups, each for one sample of 10 s. Both replaced a witness in those seconds, so the same stall is the probable cause. | The same. | The same. |
| 102 stores found no receiver, or another refusal. | The leader chose receivers that it could not reach ([store-placement.md](store-placement.md)). The run's one example fits; the cause was reproduced at 100 peers. | Offer first. | `TestStoresInASplitGoToTheSideOfTheMajority` |
| One of 63,870 read-backs was refused. | Not established; it fell among the audits of other shards. A refusal breaks no promise. | `bench` repeats the read, so that the contents are checked, and still reports the refusal. | `TestBenchRepeatsRefusedReadBack` |

**A wrong guess.** The 20 s after the heal matched the restart check's timeout. A scratch simulation of 60 splits, with 60 groups each and with crashes during the split, found no group that needed more than 5 s.

**Not a fault.** The split replaced about 1,500 healthy witnesses. A leader cannot tell a split from a loss, and a longer wait than 30 s would multiply the rate at which churn destroys majorities.

## The run in full

The workload and churn of the 100-machine run, on 1,000 virtual machines with 1 vCPU, 4 GiB and 12 peers each. This is **one run**, at commit `cd7ce0c`.
950 machines generated load, and the figures cover 949 of them; the other reported no violation. The load took 88 s. No answer was wrong.
The virtual network delays a first packet between two machines, and reported broken links to four machines near the end.

![Handoffs, hold duration, pending transfers, groups, reads and per-peer cost over the run](../docs/images/thousand-machines.svg)

| | Steady | Alert on 2,000 peers | 60/40 split | Heal | Power loss on 50 machines |
|---|---|---|---|---|---|
| Measured for | 570 s, ending 18 minutes after the load began | 50 s | 60 s | 40 s | 120 s |
| Handoffs/s | 66,537 counted: all that were due | 199,000 | 23,000 in the groups that could be sampled | 130,000 | 69,200 |
| Longest hold duration on a running peer | 647 s | 647 s | 661 s | 705 s | 676 s |
| Pending transfers, peak | 48 | 2,676 | 128 | 728 | 72 |
| Groups that did not answer within 9 s, peak | 0 | 7 | 469, as seen from a random side | 469, then 1 | 3 |
| Reads answered | 99.79%; the rest were on dead holders | 98.0% | 41.7% | 61.7% | 98.5% |
| Read p50, p99 | 30 ms, 158 ms | 39 ms, 4.8 s | 32 ms, 4.6 s | 49 ms, 6.3 s | 29 ms, 223 ms |
| CPU per peer, share of a core | 0.42% | 1.18% | 0.86% | 2.03% | 0.52% |
| Resident memory per peer, mean | 39.7 MB | 47.1 MB | 46.8 MB | 49.3 MB | 45.6 MB |
| Connections per peer, mean (max without a replica) | 60 (197) | 76 (312) | 80 (630) | 108 (927) | 90 (837) |
| Elections, witness replacements | 8, 46 | 500, 871 | 174, 718 | 162, 793 | 48, 1 |

- Hold durations above 660 s occur only in and just after the split, which lasted about 70 s. The sampling does not tell which of those objects had a majority.
- **Evacuation:** median 16 s, p99 27 s, last 36 s, against a target of 30 s. None of the 1,988 peers that were switched off had a copy.
- **The final audit is incomplete.** In 32 s, 950 shards checked 39,336,658 records and found none missing, duplicated or overdue, but they reported
  17 groups as not answering and about 100 running peers as unreachable. One read-back of 63,870 was refused for lack of a majority.
  The run therefore does not show that the remaining 1.7% of the objects have exactly one copy.

The faults of this run are fixed, and each has a regression test. **The fixes were not rerun on 1,000 machines**;
the [second run on 100 machines](hundred-machines.md) has them.
