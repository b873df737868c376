# Release 0.1.0 on one machine

These figures were measured with release 0.1.0 or shortly before it, against the targets of that time.
[release-comparison.md](release-comparison.md) has those that were repeated later.

## Handoffs on one machine

100 peer processes and 64 groups on one AMD EPYC with 32 vCPUs, ext4 without a journal on virtio, Go 1.26.8. TLS, fsync and encryption are on.
The binary is built with `CGO_ENABLED=0`, like a release. A handoff counts at most once per object and epoch. Figures are the median (range) of three runs, alternating with the baselines. No run lost, duplicated
or misread an object, or left one overdue. `benchmarks/handoff/compare.sh` repeats the comparison, with longer runs than the 10 s measured here.
The first two tables are at commit `55765f9`. The host's speed varied between rounds, for the baselines too.

| Figure | custody | Baseline | Ratio | Flags of `custody bench --peers 100` |
|---|---|---|---|---|
| Handoffs/s of 4 KiB, beside 3,000 reads/s | 250,000 in each run: all that were due | etcd 3.7.5, 64 compare-and-swaps a transaction, no data: 39,900 (31,900–46,200) | 5.4, against the best run | `--objects 2000000 --epoch 8s` |
| CPU µs per handoff, at 260,000/s | 43.8 (34.7–51.2) | Bare move, batches of 64: 43.9 (28.2–44.4) | 1.2 (1.0–1.2), by round | `--objects 1300000 --epoch 5s --reads 0 --writes 0` |
| MB/s at lognormal sizes, mean 200 KB | 1,720 (1,720–1,790), of 2,020 due | Bare move, batches of 16: 1,170 (1,020–1,170) | 1.5 | `--sizes lognormal --objects 30000 --epoch 3s --reads 0 --writes 0` |

The bare move reads, decrypts, sends over TLS, verifies, encrypts and synchronizes a file per batch, without consensus. At 200 KB it needs less CPU
than custody: 1,140 µs an object against 1,500.

| In the same runs | 4 KiB, with reads | Lognormal |
|---|---|---|
| Network bytes per payload byte | 1.08 (1.06–1.09) | 1.00 (1.00–1.01) |
| Disk bytes per payload byte, as accounted to the processes | 1.16 (1.14–1.17) | 1.02 (1.02–1.03) |
| Objects on the fullest peer, over the mean | 1.25 (1.25–1.26) | 1.25 (1.22–1.30) |
| Bulk load while the archive rotates, objects/s | 92,100 (49,100–106,000) | 1,150 (1,020–1,220) |

**The disk is the limit.** The first case writes 1.3 GB/s to a disk that accepts 1.7 to 2.4 GB/s. On another machine of the same type, an earlier
version that wrote a tenth more reached only 188,000 handoffs/s (182,000–217,000), with CPU to spare.
The lognormal case fell behind, probably on the disk, which also slowed its load. On another machine of the same type, the same code completed 9,800 to 10,000 of the 10,000 handoffs/s due, and loaded 2,550 objects/s (2,250–2,630).

**Cost depends on the batch size**, which is a twelfth of a peer's load and at most 1,024. The cases above reach that maximum. With a full-scale archive's 3,400 objects a
peer (`--objects 340000 --epoch 5s`), a handoff costs 109 µs (107–112) at `55765f9`, including the CPU of 3,000 reads/s.

**The way of loading does not matter after three epochs.** These runs have batches of about 80, and used 8 cores of a busy machine, so compare only the rows
(`--objects 100000 --epoch 10s --warmup 30s --reads 0 --writes 0`).

| Archive | CPU µs per handoff | Disk bytes per payload byte | Fullest peer over the mean |
|---|---|---|---|
| Bulk import | 391 (364–408) | 1.51 (1.49–1.54) | 1.25 (1.24–1.27) |
| One put at a time (`--load put`) | 283 (278–375) | 1.35 (1.35–1.40) | 1.26 (1.25–1.29) |
| 30% deleted or overwritten (`--fragment 0.3`) | 412 (312–441) | 1.68 (1.64–1.72) | 1.29 (1.24–1.30) |

[handoff-speed.md](handoff-speed.md) has the roofline and the profile.

**Against the first complete version.** `--objects 600000 --epoch 4s --warmup 5s --duration 10s --verify 0.002`, with 3,000 reads/s, in three alternating runs.
Both complete the 150,000 handoffs/s that are due.

| | Baseline, `1641141` | `55765f9` |
|---|---|---|
| CPU µs per handoff, reads included | 131 (127–134) | 76 (69–76) |
| Read p99, ms | 14.0 (12.8–14.0) | 9.1 (7.6–9.5) |

## Reads and tails

All commands begin with `custody bench --peers 100`, on a 32-vCPU AMD EPYC KVM guest. Cells are the median and range of three runs, unless they say otherwise.
No run had a lost or duplicated object or a wrong answer. The runs read back a sample (`--verify` 0.002 to 0.02) and audit every object.

**At 68,000 handoffs a second**, with 3,000 Zipf reads and 30 overwrites: `--objects 340000 --epoch 5s --warmup 6s --duration 10s`. The first two rows are at `55765f9`.

| Condition | Read p50 | Read p99 | Two-copy window p99 | Longest hold duration |
|---|---|---|---|---|
| No fault | 1.7 ms | **6.4 ms** (6.1–6.4); target 10 | **17 ms** (15–19); target 50 | 5.1 s |
| During `--scenario storm` | | **9.1 ms** (8.7–9.5); target 50 | | |
| `--scenario leader-kill`: six peers, each a leader and a holder, fail in about 15 s | 1.7 ms | 1.5 s (1.4–1.6) | 32 ms (32–47) | 9.7 s (8.9–10.6) |

Every read was answered where its holder and a majority were up. The tail needs idle cores: beside other work, at a load average above 200, the p99 was 9 to 117 ms, and 51 to 266 ms in the storm.

**Harder conditions.** No run had an election or a witness replacement, or refused a read whose holder and majority were up. The rows marked * shared the machine
with other work, at a load average of 400 to 730, so their times are upper bounds.

| Condition | Further options | Read p99 | Two-copy window p99 | Longest hold duration |
|---|---|---|---|---|
| 20 hot keys, each moving every second | `--objects 20 --epoch 1s --reads 10000 --writes 100` | 5.6 ms (4.7–6.4) | 9.9 ms (9.5–11.7) | 1.0 s |
| 20 Mbit/s uplinks, 8.7 Mbit/s of rotation each * | `--peers 30 --groups 16 --objects 10000 --sizes lognormal --epoch 60s --all-uplinks 20Mbit/s --reads 8 --writes 0.5` | 1.4 s (0.9–1.6) | 1.4 s (1.4–2.0) | 71 s (68–77) |
| Each fsync 20 ms slower, and one in 50 by 200 ms | `--peers 30 --groups 16 --objects 20000 --epoch 5s --reads 300 --writes 3`, with a sleep added to `fsutil.SyncData` | 53 ms (15–428) | 360 ms (316–660) | 5.5 s (5.5–6.3) |
| 500 readers of 8 MiB documents at 256 KiB/s * | `--objects 50000 --epoch 10s --reads 500`, beside a second client | 102 ms (39–1,017) | 632 ms (605–2,035) | 12.6 s (11.0–13.7) |

Every slow reader received its whole document, while the documents changed holder about three times.
The proxy that adds round trips and limits needs too many file descriptors for 100 busy peers, so those rows have 30.

## Faults on one machine

The hardware and conventions are those of the previous section. Rows marked * ran at a load average of 150 to 730, with
`--objects 333300 --epoch 60s --reads 300 --writes 10` unless they name other values. The others ran at 68,000 handoffs a second, as above.

| Fault | `--scenario` | Figure | Result | Target |
|---|---|---|---|---|
| 16 peers evacuate, with about 3,400 objects each | `storm` | From the alert to the last empty disk, replicas included | 5.6 s (5.6–6.1), at `55765f9` | 30 s |
| A leader is killed | `leader-kill` | Longest outage, of 5 to 7 groups a run | 0.34 s (0.32–0.35) | 5 s |
| A leader freezes, and its connections stay open | `leader-kill` | Longest outage, on a busy machine. In the simulator 1% of runs exceed 5 s. | 3.4 s (2.8–3.8) | 5 s |
| One peer evacuates on 20 Mbit/s * | `evacuation --objects 25000 --sizes lognormal --epoch 10m --reads 25 --writes 1` | Time beyond bytes ÷ uplink, for 30 to 55 MB | 0.4 s (0.3–1.0) | 15% + 5 s |
| Churn, 5% an hour * | `churn --churn 5 --duration 60s` | Slowest repair, of 3 groups a run | 31.5 s (31.0–32.3) | 45 s |
| Churn, 50% an hour * | `churn --churn 50` | Slowest repair, of 12 or 13 groups a run | 31.8 s (31.4–33.2) | 45 s |
| | | Pending transfers at the end | 6 (0–9), none older than 0.3 s | No growth |
| 60/40 split for 130 s * | `split --packet-filter` | Overdue objects on the side of their majority | 0 | 0 |
| | | From the heal until every spare copy is wiped and every transfer resolved | 9.2 s (6.3–10.1) | 15 s |
| | | Reads answered where holder and majority are up | 99.991% and 99.994%, in two runs | 99.99% |
| A holder is cut off for 30 s * | `stale-holder --packet-filter` | From the heal until its 1,000 replaced copies are wiped | 1.2 s (1.0–1.8) | 5 s |

A repair is the 30 s without a message after which a witness is replaced, and about 1 s of work. A frozen leader costs 2.5 s before any follower
campaigns, and a caller waits 1.5 s or more each time it tries that leader. Long round trips add to both ([tail-latency.md](tail-latency.md)).

## S3, commands and the Go package

One AMD EPYC with 32 vCPUs and 100 peer processes; TLS between peers, fsync and encryption on. Figures are the median (range) of three runs.

`benchmarks/s3/compare.sh -duration 2s -invocation-id` keeps 64 requests of 4 KiB in flight, alternates with
one MinIO node, and verifies every byte read. It uses 64 groups unless `GROUP_COUNT` is set. At commit `55765f9`:

| Requests/s | Groups | custody | MinIO, in the same runs | Ratio | Target |
|---|---|---|---|---|---|
| PUT | 64 | 2,450 (2,310–2,470) | 2,290 (2,290–2,380) | **1.1** | 2 |
| | 1 | 4,900 (3,920–5,870) | 1,300 (1,230–1,440) | 3.8 | |
| GET, uniform | 64 | 21,200 (16,400–23,900) | 35,600 (29,100–37,800) | **0.60** | 1 |
| | 1 | 15,600 (13,300–17,600) | 28,300 (25,700–28,300) | 0.55 | |
| GET, Zipf | 64 | 20,200 (16,800–21,200) | 36,000 (28,000–41,600) | **0.56** | 1 |
| | 1 | 16,400 (14,700–17,000) | 30,200 (29,000–32,700) | 0.54 | |

A PUT is 10 fsyncs, which here all reach one disk; [s3-small-objects.md](s3-small-objects.md) has the roofline, and later runs that show no better ratio.
Concurrent PUTs share a transfer only within a group, so with the default 1,024 groups expect no more than with 64.
A GET is at least 6 messages against MinIO's 2, because the holder confirms each read with the witnesses.

`benchmarks/commands/measure.sh COUNT` times each command on documents of 4 KiB in 64 groups. A row with several names gives only the range.
These figures are from a build with cgo, which lacks the timer slack of a release build.

| Milliseconds | 1,000 documents, `PEER_COUNT=12` | 200,000 documents, 100 peers |
|---|---|---|
| `import` | 106 (98–107) | 2,220 (2,150–2,480): 90,000 documents/s |
| `export` | 164 (162–182) | 3,180 (3,030–3,190): 63,000 documents/s |
| `import`, `export`, nothing changed | 39–50 | 1,000–1,170 |
| `ls` | 43 (41–44) | 1,080 (1,030–1,100) |
| `ls` of 1,000 documents; `ls --stranded` | 27–46 | 60–77 |
| `put`, `get`, `stat`, `history`, `rm` | 21–30 | 22–38 |
| `status`, `peers`, `groups`, `transfers` | 31–41 | 54–96 |
| `audit` | 52 (51–55) | 336 (336–344) |
| `settings get`, `inspect`, `doctor` | 12–22 | 14–54 |
| S3 PutObject, CopyObject | 8–10 | 6–12 |
| S3 GetObject, HeadObject, DeleteObject | 2–4 | 2–4 |
| S3 HeadBucket, ListBuckets, ListObjects of 1,000 documents | 6–21 | 11–29 |
| S3 ListObjects of all, first page | 16 (16–17) | 646 (632–666) |
| Go `Open` | 7–8 | 9–13 |
| Go `Put` | 3.7–4.5 | 3.7–4.6 |
| Go `Get`, `Stat`, `Delete` | 0.5–2.6 | 0.4–1.9 |
| Go `List` of all | 18 (18–19) | 517 (499–520) |
| Go `List` and `BulkReader` of all | 39 (38–42) | 1,260 (1,170–1,270) |
