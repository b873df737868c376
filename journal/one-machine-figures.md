# Every figure of one machine, against both baselines

The figures of one machine came from many commits, some as old as release 0.1.0. Routing, timers, gossip and the read-back had changed since, so we measured them again.
[performance.md](../docs/performance.md#one-machine) has the commands. Cells list the runs in their order. No `custody bench` in the tables reported a violation.

"Idle" is a fresh AMD EPYC guest with 32 vCPUs for each comparison. "Shared" is 20 cores of such a machine beside other work, at `5149dea`.
Two fixes followed that commit: `e1725bc` (a peer without neighbours rejoins) and `abff17f` (the report of a recovery).

## Against the baselines, idle

Each pair of rows alternated, with a new seed for each pair of runs: 901 to 903, then 911 to 913. Each commit ran its own benchmark, and completed all handoffs that were due.

| `--objects 340000 --epoch 5s` | CPU µs per handoff | Read p99, ms | Two-copy p99, ms | Load, thousand objects/s | Fullest peer |
|---|---|---|---|---|---|
| `1641141` | 160, 173, 164 | 6.1, 7.6, 6.7 | 14.0, 17.3, 14.6 | 78, 100, 108 | 1.25, 1.27, 1.27 |
| `e1725bc` | 111, 116, 109 | 7.6, 9.9, 7.6 | 47.0, 24.5, 22.5 | 124, 120, 119 | 1.27, 1.28, 1.28 |
| `ebe09b5` | 118, 131, 108 | 7.0, 12.3, 6.1 | 16.6, 36.2, 18.9 | 83, 109, 131 | 1.27, 1.28, 1.27 |
| `abff17f` | 111, 115, 101 | 8.0, 8.3, 7.0 | 20.6, 26.7, 18.1 | 113, 107, 115 | 1.26, 1.28, 1.28 |

| `--objects 1000000 --epoch 4s` | CPU µs per handoff | Read p99, ms | Two-copy p99, ms | Load, thousand objects/s | Fullest peer |
|---|---|---|---|---|---|
| `ebe09b5` | 55.6, 59.8, 50.1 | 18.1, 24.5, 14.6 | 133, 139, 112 | 88, 72, 88 | 1.24, 1.25, 1.26 |
| `abff17f` | 56.1, 51.4, 51.1 | 15.2, 14.0, 14.0 | 392, 254, 428 | 82, 81, 86 | 1.33, 1.26, 1.29 |

- A handoff costs a third less than at `1641141`. **Against `ebe09b5` there is no gain beyond the ranges**, and the host was contended in the second runs of `ebe09b5`.
- **The two-copy p99 is worse:** three times that of `ebe09b5` at 250,000 handoffs a second, and above 25 ms in two of six runs at 68,000. The read-back is the likely cause; we did not isolate it.
- Two of the six runs at 68,000 had one failed transfer. The baselines had none.

## Against the bare move, idle, at `abff17f`

Alternating, with seeds 921 to 923, `--reads 0 --writes 0`, and `baremove -duration 3s`. The host was contended in the first two rounds. The comparison with etcd was not repeated.

| | custody | Bare move | Ratio |
|---|---|---|---|
| CPU µs for 4 KiB at 250,000/s; batches of 64 | 50.5, 42.2, 42.3 | 44.2, 34.6, 31.0 | 1.14, 1.22, **1.36** |
| MB/s at a mean of 200 KB; batches of 16 | 1,960, 1,797, 2,000 | 1,242, 1,364, 1,177 | 1.58, **1.32**, 1.70 |

The million objects of the first row loaded at only **66, 72 and 65** thousand a second.

## S3 and the commands, idle, at `e1725bc`

| Requests/s | custody | MinIO 2025-01-20, from conda-forge |
|---|---|---|
| PUT | 2,201, 1,868, 2,205 | 1,965, 1,275, 1,463 |
| GET, uniform | 19,452, 16,204, 18,862 | 31,472, 25,945, 30,350 |
| GET, Zipf | 18,324, 15,813, 18,393 | 31,946, 25,578, 30,588 |

The ratio for PUT rose from 1.1 to 1.5 only because MinIO was slower than [before](first-release-figures.md#s3-commands-and-the-go-package).
Its last two runs followed the benchmark of the commands, which creates and deletes 400,000 files. The first pair has 1.1.

Our limit of 60 s ended all three runs of `benchmarks/commands/measure.sh 200000` after their last timing, so their final comparison of the exported bytes is unconfirmed.

| Milliseconds | `e1725bc` | Release 0.1.0, on another machine |
|---|---|---|
| `import` | 2,000, 1,951, 1,932 | 2,220 |
| `export` | **12,846, 12,898, 11,977** | 3,180 |
| `import`, `export`, nothing changed | 979–1,170 | 1,000–1,170 |
| `ls` | 1,144, 1,204, 1,193 | 1,080 |
| `ls` of 1,000 documents | 80, 82, 72 | 60–77 |
| `ls --stranded` | **555, 618, 586** | 60–77 |
| `put`, `get`, `stat`, `history`, `rm` | 22–36 | 22–38 |
| `put` of 100 MB | 642, 645, 630 | |
| `status`, `peers`, `groups`, `transfers` | 46–97 | 54–96 |
| `audit` | 327, 340, 314 | 336 |
| `settings get`, `inspect`, `doctor` | 23–57 | 14–54 |
| S3 PutObject, CopyObject | 8–14 | 6–12 |
| S3 GetObject, HeadObject, DeleteObject | 2–6 | 2–4 |
| S3 HeadBucket, ListBuckets, ListObjects of 1,000 documents | 14–33 | 11–29 |
| S3 ListObjects of all, first page | 658, 749, 667 | 646 |
| Go `Open` | 10 | 9–13 |
| Go `Put` | **11.7, 9.8, 7.8** | 3.7–4.6 |
| Go `Get`, `Stat`, `Delete` | 0.9–2.1 | 0.4–1.9 |
| Go `List` of all | **769, 762, 759** | 517 |
| Go `List` and `BulkReader` of all | **1,746, 1,792, 1,710** | 1,260 |

The bold rows are slower. Since that release, `export` synchronizes its files, and listings report lost documents. We did not measure what each of those costs.

## Shared

| Figure | Runs |
|---|---|
| Storm, s; seeds 81 to 83 | 3.06, 2.93, 2.95 |
| Slowest of three repairs, s | 30.96, 31.00, 31.02 |
| Longest outage after a killed leader, s | 0.20, 0.23, 0.15 |
| The same after a frozen one | 4.24, 2.85, 3.20 |
| Stale holder wiped, s | 2.37, 2.58, 2.35 |
| Storm with 336 absent peers, s; without them; seeds 71 to 73 | 1.71, 1.71, 1.61; 2.40, 2.55, 2.05 |
| Median of 16 repairs with them, s; without them | 30.8, 30.9, 30.9; 30.7, 31.0, 30.7 |
| The slowest of those | **61.4**, 31.0, **61.4**; 31.2, 31.0, 31.2 |
| KiB of a witness with 1,000 records | 8,234, 8,553, 7,701 |
| With 39,000; with 156,000 | 17,444, 17,316, 17,347; 48,698, 47,387, 47,541 |
| At a 20 s epoch with 1,000; with 39,000 | 10,790, 10,894, 10,707; 27,655, 28,845, 26,876 |
| 1,024 idle groups: kbit/s; % of a core | 39, 38, 37; 1.47, 1.32, 1.12 |
| A witness in danger is empty, s; replaced | 5.2, 6.0, 5.1; 31.9, 29.4, 29.6 |
| A vanished witness is replaced, s | 55.4, 54.2, 55.1 |
| A read-only disk is announced, s | 9.2, 10.8, 10.6 |
| A hung disk | 15.9, 15.8, 19.5 |
| A peer that cannot dial | 23.2, 17.0, 19.9 |

The repairs of 61 s are not traced. A new leader starts the 30 s of an absent voter again, and this scenario kills a peer every 30 s, which would explain them without the absent peers.

## A one-off read lost four round trips

With 24 homes and seeds 91 to 93, a read from a new holder took 4.1, 4.3 and 4.3 round trips, and with 100 homes 4.3. **A one-off `get` took 11.6 in all four runs.**
We bisected with one run of 15 s each: `84893f1` and the parent of `a326daf` have 7.5, and `a326daf` and `bbbc6f2` have 11.6. That commit confirms leases in a second call.
We did not trace why that adds four round trips, and did not change it, because the confirmation keeps a client from believing revoked peers.

## An outage of 21 s

Side by side with `bbbc6f2` on 20 to 40 peers, `784d71b` showed no regression in the scenarios, but one frozen leader's group was out for 21.3 s. We first suspected the new tick of idle followers
and the extended election timeout. With 12 peers and 32 groups, 10 of 36 runs of `leader-kill` had an outage of 20 to 23 s, and a temporary log line showed replicas in their restart check, and ordinary heartbeat gaps.

The scenario restarts each failed leader, and fails the next once all voters count as reachable. A killed voter still counts for 2.5 s, so the faults can overlap.
A restarted replica then lacks the answer of one voter, and waits for `restartTimeout`, which guards against a rollback. Two such replicas and a failed leader leave no majority. We changed neither the rule nor the scenario.
