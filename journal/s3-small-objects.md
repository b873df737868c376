# S3 at 4 KiB: what limits PUT and GET

**Partly superseded** by [fewer-mechanisms.md](fewer-mechanisms.md): every `ReadIndex` round goes to all followers.

## Problem

With 64 groups and 100 peers on one machine, GET reached 0.5 of MinIO's rate and PUT 0.9. The goals are 1 and 2. Both are still missed.

All figures are from 32 vCPUs, of which other work took up to 18, with 64 requests in flight and phases of 1 to 2 s, variants in turn.
Rates vary by a third between rounds, and so does the CPU time of identical work. The load generator's work is the same in every variant,
so CPU time is also given as a multiple of the generator's, which varies by about a tenth.

## Roofline

**PUT is bound by the disk that all peers share.** A scratch program that overwrote 512 bytes and called `fdatasync` did 4,450 a second on one file, 27,600 on 32, and
21,900 to 29,100 on 100. At 12 fsyncs that is 1,800 to 2,400 stores a second, which is what the gateway does; a witness shares a few of them between its groups.
Twice MinIO's 2,000 would allow six.

| Fsyncs | For | Needed? |
|---|---|---|
| 3 + 3 | The prepare and commit entries on a majority | Yes. The prepare's position is the transfer ID, which must never return. |
| 2 + 2 | The same entries on the other two witnesses | Not before the acknowledgement. See below. |
| 1 + 1 | The receiver's bytes, then its keys | Yes. They are two files. Without the order a crash could leave a valid label on wrong bytes, and a group recovery adopts the highest version that has a label. |
| 0 | A new commit index | It already waits for the next write. |

The floor of this protocol is therefore eight. Only a store with one log entry would get below six.

**GET is bound by CPU.** No lock or event loop is the limit: the profiles are flat, and about 6 of 32 cores stay idle, as they do for MinIO.

| µs of CPU per GET, quietest round | Peers | Gateway or server | Generator | Sum | Messages |
|---|---|---|---|---|---|
| MinIO | | 550 | 170 | 720 | 2 |
| Before | 850 | 310 | 190 | 1,350 | 14 |
| After | 640 | 320 | 190 | 1,150 | 10 |

Equal rates would leave the peers 230 µs for the 8 messages that remain, each of which wakes a process.

## Kept

**ReadIndex rounds go to the fastest majority.** [read-path.md](read-path.md) rejected this at a low read rate. This version acts only while a group's rounds are less than 100 ms apart.
It ranks followers by their latest acknowledgement, and sends the withheld heartbeats if a round is late. Appends still go to every follower at once.

| Uniform GET, four rounds | Peers' CPU, µs | Over the generator's | GET/s |
|---|---|---|---|
| All followers | 860, 1,098, 929, 1,085 | 4.7, 4.5, 4.4, 4.9 | 12,100, 8,700, 12,700, 9,300 |
| Fastest majority | 640, 982, 893, 748 | 3.4, 3.7, 3.4, 3.8 | 17,700, 8,700, 11,900, 14,000 |

Three later rounds gave 4.1, 4.1, 4.3 against 3.4, 3.6, 3.3. The gain in CPU is a fifth; that in the rate is within the noise.

A round now waits for two given followers, which could lengthen the tail. Six alternating runs of `custody bench --peers 100 --objects 340000 --epoch 5s`,
at 68,000 handoffs and 3,000 reads a second; the load average rose from 90 to 245 during the second and third:

| | Read p99, ms | CPU per handoff, µs |
|---|---|---|
| All followers | 5.2, 5.4, 31.8, 6.7, 6.1, 5.4 | 134, 130, 169, 148, 161, 136 |
| Fastest majority | 6.1, 116.6, 12.3, 8.3, 5.9, 4.9 | 121, 154, 151, 132, 134, 119 |

**The benchmark builds without cgo**, as releases do. With cgo a peer cannot set its timer slack, and the runtime's monitor thread was 16% of the peers' CPU during PUTs.
Their CPU per PUT was 16 to 18 times the generator's with cgo, and 12 to 15 without, in separate runs.

## Not kept

| Change, alone | Result | Why not |
|---|---|---|
| The two followers outside a fixed majority delay their fsync by four write times, at most 50 ms (`5b8ac4c`) | PUT/s 2,350 (1,930–2,600) → 2,650 (1,860–2,920) in eight rounds; disk writes per PUT 28.5 → 23.6 | It gains only where peers share a disk. An acknowledged entry stays on three disks for longer, and a slow follower in the fixed majority delays every commit. |
| The gateway uses 8 processors, not 32 (`c699437`) | Gateway CPU per GET 320, 440, 434, 348 → 223, 248, 276, 291 µs. PUT/s at 1 MB 777, 898, 881 → 659, 751, 813 | The GET rate was higher in only four of ten rounds. `GOMAXPROCS=8` still selects it. |
| `GOGC=800` in the gateway | CPU per GET 450, 341, 391 → 406, 356, 392 µs | No gain. |
| One round at a time while rounds are fast, so that more reads share one | Peers' CPU per uniform GET 3.75 → 3.66 times the generator's | 2%. |
| One processor per peer | 3.75 → 3.1 for GET, and a tenth less for PUT | Not tested under rotation, where [peer-runtime.md](peer-runtime.md) expects it to hurt. It is the largest gain left. |

## Wrong guess

The disk's counters showed fewer than one flush per PUT, and the peers used 17 cores, so I first took PUT for CPU-bound. The kernel merges
concurrent flushes, and the scratch program showed that the fsync rate is the limit all the same.

## The gateway's processors

After the client became a state machine and holders began to confirm by quorum reads, GET was slower than in the release. An idle 32-vCPU guest
showed what the busy one had hidden. Three rounds with phases of 1.2 s; the host was busy in the first:

| GET/s | Uniform | Zipf |
|---|---|---|
| MinIO | 27,000, 28,500, 31,800 | 28,300, 30,200, 31,800 |
| `ebe09b5` | 17,600, 16,500, 18,700 | 17,000, 17,400, 19,700 |
| Before | 14,400, 14,900, 17,000 | 13,000, 14,100, 15,200 |
| A stream resolves its peer without the event loop's mutex | 12,300, 15,600, 16,700 | 14,500, 15,200, 16,000 |
| That, and `GOGC=800` in the gateway | 15,200, 18,700, 17,500 | 15,000, 16,600, 17,000 |
| That, and one processor per peer | 15,600, 18,100, 17,100 | 15,800, 17,200, 16,400 |
| That, and 8 processors in the gateway | 17,000, 19,600, 18,800 | 18,100, 20,100, 19,500 |

The mutex had been the suspect, but a profile at low concurrency showed only 4% of the gateway's CPU time under it.
The gateway now uses 8 processors while it serves over 1,000 requests a second of at most 16 KiB on average, so large objects keep all.
One processor per peer raised the p99 of PUT from 59, 47 and 42 ms to 58, 55 and 55 ms, and was not kept.
[store-fsyncs.md](store-fsyncs.md) continues with PUT.

The shipped rule (`7fb303f`) was timed only while the guest waited for its host, for 3 to 110 vCPU-seconds in each run. That neither confirms nor excludes the gain:

| Requests/s | PUT | GET, uniform | GET, Zipf | PUT of 1 MB |
|---|---|---|---|---|
| MinIO | 1,960, 1,900, 1,830 | 13,700, 26,300, 27,500 | 10,900, 23,700, 28,500 | |
| `ebe09b5` | 2,180, 1,600, 1,850 | 16,200, 13,100, 14,500 | 13,800, 13,700, 17,700 | 380, 631, 636 |
| `7fb303f` | 900, 2,110, 1,630 | 8,500, 15,800, 11,900 | 13,100, 18,100, 14,000 | 501, 702, 563 |

In those runs `import` of 100,000 files took 1.12, 1.25 and 1.33 s, against 1.63, 1.11 and 1.23 s for `ebe09b5`.
