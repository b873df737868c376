# Go runtime settings of a peer

**Partly superseded** by [wakeups.md](wakeups.md): the heap grows by at least 3 MB, and shrinks after a burst.

## Problem

One binary must suit two loads. A volunteer's peer moves 5.6 objects a second and may use 0.5% of a core and 40 MB.
A benchmark peer moves 2,000 a second. With Go's default collector, 12 peers with a full-scale share of objects and
seats averaged about 40 MB after a load: 59 MB for a witness of 40,000 records, of which about 19 MB was live heap,
and 27 MB for a plain holder. About 17 MB of each figure is the binary's file-backed pages, which processes share.

## Measurements

All runs used `custody bench` with data on tmpfs, on a 32-core machine whose load average from other work was 170
to 700. CPU figures are therefore noisy, latencies mean nothing, and fsync cost is absent.

Quiet: `--peers 24 --objects 80000 --epoch 10m --groups 2 --reads 6 --writes 0 --warmup 20s --duration 540s`, one
run each, all five at once.

| GOMAXPROCS | Collector | CPU per peer | Mean resident |
|---|---|---|---|
| 2 | GOGC=100 | 0.25% | 37.5 MB |
| 1 | adaptive | 0.25% | 32.9 MB |
| **2** | **adaptive** | 0.29% | 33.7 MB |
| 4 | adaptive | 0.34% | 33.3 MB |
| 32 | adaptive | 0.40% | 35.8 MB |

Busy: `--peers 10 --objects 100000 --epoch 5s --groups 16 --reads 300 --writes 0 --warmup 7s --duration 10s`, three
alternating runs. A star marks a run that stayed below the offered 20,000 handoffs/s.

| GOMAXPROCS | Collector | CPU per handoff, µs | Mean resident |
|---|---|---|---|
| 2 | GOGC=100 | 106, 104\*, 100 | 89 to 93 MB |
| 1 | adaptive | 104, 78\*, 107 | 110 to 128 MB |
| **2** | **adaptive** | 141, 88, 85\* | 112 to 119 MB |
| 4 | adaptive | 116, 93, 114 | 118 to 119 MB |
| 32 | adaptive | 117, 96\*, 124 | 133 to 138 MB |

## Decision

**The collector adapts.** Every 5 s, on the timer that already checks the data directory, GOGC is set to the bytes
allocated in that period as a share of the live heap, between 25 and 300. On a quiet peer that saves 3.8 MB and costs
0.04% of a core. Memory is the tighter limit: these runs had a directory of 24 peers, not 12,000. On a busy peer the
median fell from 104 to 88 µs, but the spread is larger than that difference, so the gain is not established.
A peer whose load jumps collects often for up to 5 s. [connections.md](connections.md) later added a moving average.

**Two processors.** Quiet CPU rises steadily with the processor count. One processor was the cheapest, and was
rejected without a measurement on a real disk: a goroutine in fsync keeps the only processor until the runtime's
monitor takes it back, and a snapshot encoding would stop all TLS work. Repeat the busy table on an idle machine with a disk.

## One processor while quiet

The self-checks and the pause detector added timers, and a quiet peer's CPU rose by a third. In its profile the Go scheduler had 23% and the monitor thread 12%:
with two processors, each event wakes a second thread.

`--peers 12 --groups 1 --objects 40800 --epoch 10m --reads 3 --writes 0.03 --warmup 60s --interval 60s`, side by side on a busy machine, in three rounds of 180 s for the first pair and 120 s for the second.
A full-scale peer also has a larger directory and more handshakes.

| Build, without cgo | Percent of a core | Mean resident MB |
|---|---|---|
| Always two processors | 0.24, 0.26, 0.20 | 27.5, 28.2, 27.1 |
| One while quiet, and a [deferrable `PrepareHandoff`](handoff-cost.md) | 0.18, 0.20, 0.17 | 27.9, 28.1, 27.0 |
| Release 0.1.0 | 0.19, 0.14, 0.19 | 31.3, 30.8, 32.1 |
| One while quiet, as shipped (`39ab36a`) | 0.17, 0.19, 0.19 | 28.3, 27.9, 28.5 |

`GOMAXPROCS=1` alone lowered one profiled run from 0.33% to 0.25%. Under load it raised the read p99 from 7 to 13 ms, so 64 events
within 0.5 s restore the second processor. Aligning the periodic timers was estimated to save another 5%, and was not built.
