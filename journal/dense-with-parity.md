# What parity costs on one machine

**Partly superseded** by [dense-peak.md](dense-peak.md), which explains the collapse.

## Problem

With parity, 100 peers at 68,000 handoffs a second needed 175 µs for each instead of 117, and the two-copy window's p99 was 133 ms instead of 25.
No run with 250,000 due had finished. We looked for a small change that wins this back, and **found none**.

## Method

A plain `custody bench` loads at the short epoch, so the load, the first stripes and the rotation overlap. On a disturbed host two of six such loads did not end within 90 s, and one with 16 groups took 47 s.
The bulk writer falls to four transfers once they take over 0.5 s, which probably explains that; we did not record its window. That run with 16 groups then kept up, so its earlier lag did not recur.

`benchmarks/dense/measure.sh` therefore loads at a long epoch, waits for parity, and then shortens the epoch.
The host had other guests. The vCPUs waited for it for 240 to 2,100 s in 11 of our first 12 runs. The next section uses only quiet ones.

## Where the time goes

One archive at `44d36f08`, one run of 10 s each:

| Traffic beside 68,000 handoffs a second | CPU µs per handoff | Transfers; fsyncs of a peer in 10 s | Two-copy p99, ms |
|---|---|---|---|
| None | 77 | 26; 364 | 69 |
| 3,000 reads a second | 119 | About the same; 409 | 76 |
| And 30 overwrites | 152 | 54; 674 | 79 |

**An overwrite costs about 75 ms of CPU and nine transfers**, because each row of its stripe goes to another class. Overwrites thus double the transfers.
The profile on four cores is flat: system calls 25%, the collector 8%, handshakes 4%, the planner 2.2%, the census of a status 0.8%.

**The two-copy window follows the disk, and not the overwrites.** We timed each step, alternately and without reads or overwrites. The cells are medians and p99s in ms, of the first run of each.

| | `c229af4`, three runs | Parity off, one | Parity on, two |
|---|---|---|---|
| CPU µs per handoff | 69 to 74 | 78 | 88 to 92 |
| Written MB/s | 377 | 432 | 485 |
| Any fsync | 0.6; 2.9 | 0.7; 4.7 | 1.0; 8.6 |
| The group index | 0 | 1.0; 5.2 | 0.9; 9.9 |
| Sync and read-back of the bytes | 3.3; 8.0 | 4.7; 13 | 6.2; 28 |
| The keys | 1.2; 4.2 | 1.5; 6.9 | 2.1; 12 |
| The wipe | 1.3; 5.1 | 1.7; 8.8 | 2.5; 21 |
| Two-copy p99 | 22 to 25 | 36 | 79 to 90 |

Evidence adds 12% to the bytes of an object of 4 KiB, the rotation of parity a fifth, and the group index one fsync. Every step on the one disk has become slower. Both runs with parity also had a longest window of 0.51 s, which no step explains.

## What we tried

On an unlimited link, a small batch that is due takes the large one of its class along early. We gave it the deadline of that batch instead, and let an encoder's outputs take nothing along.

| 100 peers, 16 groups, 85,000 objects, an 8 s epoch; one run each | Before | After |
|---|---|---|
| Mean hold of rotated parity, of 47 s | 35 | 37 to 40 |
| Network bytes per payload byte | 1.383 | 1.387 |
| Transfers of a peer in 20 s | 46 | 49 |

Three alternating pairs on the disturbed host showed no gain either, so the change was dropped.

## The final runs

`6929fc18`, each with a new seed. The old builds ran a plain `custody bench`, and so did both for the bulk load. `EPOCH` was 40 s, but 100 s for a million objects and 60 s without parity.
The warm-up was 10 s at 68,000 a second and otherwise 5 s, and 10 s were measured.

| Due | Figure | Runs | Baseline |
|---|---|---|---|
| 68,000 | CPU µs | 169, 152, 161 | `c229af4`: 108, 105, 111 |
| | Two-copy p99, ms | 509, 69, 94 | 22, 26, 23 |
| 150,000 | Thousand handoffs/s | 55, 77, 86 † | `1641141`: all, for 146, 134 and 137 µs |
| | Two-copy p99, s | 13, 8.9, 13 | 0.13, 0.05, 0.07 |
| 250,000 | Thousand handoffs/s | 67, 92, 108 | `c229af4`: 250, 211, and no result within 70 s |
| | Two-copy p99, s | 19, 19, 17 | 0.47, 2.3 |
| | Overdue objects | 2,104, 1,219, 0 | 0 |
| 500,000 | Thousand handoffs/s | 134, 65, 52 † | |
| 350,000 without parity | Thousand handoffs/s | 157, 185, 210 | |
| Bulk load on 8 cores | Seconds | 22.2, 20.5, 19.2 | `c229af4`: 14.1, 13.8, 15.8 |
| A million on 32 cores, a 100 s epoch | Seconds until stored; protected | 15.6, 15.8, 15.5; 48, 49, 47 | |

† Our time limit ended these runs after the measurement, before their audit was complete.

The overdue objects may have been up to 48 s old when the epoch fell to 4 s, which is a weakness of the method. On 8 cores with a 10-minute epoch, one load took 24.4 s, and the whole command with `--phases load,protect` 125 s, of which 60 s are the wait for further stores.
etcd had 300,000 keys, and needed 174 to 183 µs of CPU for each record.

The S3 gateway is at 0.73 of `c229af4`'s PUTs and 0.76 of its uniform GETs. That archive now has seven witnesses instead of five, parity and evidence; we did not separate them. `c229af4` itself reached only 0.83 of MinIO's PUTs on this host.

## The peak after a longer warm-up

We suspected that 92,000 a second was only the backlog of the shortened epoch. **After 45 s the rate is not measurably better**: 62,000 to 115,000, against 67,000 to 108,000 before.

`EPOCH=40s benchmarks/dense/measure.sh 1000000 4s --warmup 45s --duration 10s` ran at `06d05ba9`, whose product code is that of `6929fc18`.
It alternated with `c229af4`'s `custody bench --peers 100 --objects 1000000 --epoch 4s --duration 10s --verify 0.01`, which had a timeout of 70 s.

| 250,000 due | Run 1 | Run 2 | Run 3 | `c229af4`, run 3 |
|---|---|---|---|---|
| Thousand handoffs/s | 108 | 115 | 62 | 221 |
| The same in each 5 s, with the warm-up | 36 to 149 | 40 to 138 | 35 to 160 | 191 to 236 |
| CPU µs per handoff | 171 | 137 | 181 | 68 |
| Longest hold duration, s | 46 | 44 | 42 | 9.3 |
| Two-copy p99, s | 27 | 20 | 25 | 2.4 |
| Failed transfers | 68 | 47 | 307 | 0 |
| Read p99, ms; all were answered | 51 | 38 | 22 | 17 |
| Writes answered | 68% | 63% | 40% | 100% |
| Duplicates in the audit | **845** | 0 | 0 | 0 |
| Seconds that the vCPUs waited for the host | 52 | 21 | 5 | 1 |

The timeout ended the first run of `c229af4` during its load. It ended the second during its measurement, after samples of 177,000, 116,000 and 118,000.

No audit found a missing or overdue object, and no answer was wrong. The rate never settled, and the slowest run had the least contention for the host's processors.
**Run 1 does not count.** The audit reports a spare copy that stays for 15 s, and this script audits while the rotation continues. Two-copy windows of 27 s would explain its 845 duplicates, but we did not check that they were wiped later.

## What stands in the way

- **The collapse above the peak is unexplained.** The peers use only 10 to 16 of 32 cores and reads keep a p99 below 45 ms, while a write takes over 3 s, which suggests the disk. [The disk's roofline](sparse-transfers.md#the-dense-peak) is 230,000 a second with parity, which is about twice what they reach. We have not timed the steps there.
  With a warm-up of 35 s and a complete audit, one run kept up with 110,000 a second, at a two-copy p99 of 1.1 s. One with 150,000 due varied between 60,000 and 140,000, and measured 136,000.
  In a sample of that run the disk read and wrote only 500 MB/s each, with 43 requests in flight and 1.2 GB of dirty pages, so the roofline of the bare writers does not hold at all times.
- **81 µs is below today's rotation and reads without any overwrite**, which need 119 µs. It needs cheaper reads, and fewer transfers for a lone stripe.

## The duplicates did not recur

One further run on another 32-core machine, with 250,000 due and a warm-up of 35 s, completed 97,000 handoffs a second with a two-copy p99 of 19 s, and answered 62% of the writes. The example of a refusal was a receiver that made no progress for 4 s.
Its audit found no duplicate, neither during the overload nor after rotation was paused. So the 845 are probably late wipes, but we never saw them go.
Admitting handoffs by the latency of the disk has not been tried.
