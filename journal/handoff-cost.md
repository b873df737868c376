# What robustness costs a handoff

**Partly superseded** by [fewer-mechanisms.md](fewer-mechanisms.md#reading-back-by-time): the read-back has a budget of time.

## Problem

Read-back, 4 KiB log frames, backups of label pages, self-checks and a new scheduler were added after release 0.1.0 (`ebe09b5`). They must not cost speed,
and a handoff at 3,400 objects a peer should cost 55 µs. **Neither aim is reached.**

All runs are `custody bench --peers 100` on an idle AMD EPYC with 32 vCPUs and one virtio disk, without cgo, measured for 5 to 10 s.
Each pair of rows ran alternately. No run lost an object or gave a wrong answer.

## A saturated disk

| `--objects 2000000 --epoch 8s` | Thousand handoffs/s, of 250 due | Two-copy window p99, s | Load, thousand objects/s |
|---|---|---|---|
| `ebe09b5` | 250, 250, 250 | 1.8, 0.2, 0.1 | 98, 44, 113 |
| `d2a62f8` | Timed out, 57, 45 | 10.1, 11.5 | 42, 36 |
| `ebe09b5` | 250, 246, 250 | 0.2, 1.0, 2.1 | 88, 103, 93 |
| `7b9ae6a` | 145, 172 (cut short by a timeout), 165 | 12.0, 8.5, 10.6 | 76, 36, 82 |

Rotation writes 1.24 GB/s to a disk that accepts 1.7 to 2.4. At `d2a62f8` each peer read back up to 100 Mbit/s, which added 1.1 GB/s. A sender also
stopped counting a transfer once its last byte had left, so up to 16 waited for their receivers' disks. `7b9ae6a` bounds those, and reads back up to 30 Mbit/s.
The two changes were not measured separately. Each option below had the bound.

| Option | Result |
|---|---|
| 100 Mbit/s, with one read a batch instead of 17 | The load did not finish in 80 s, in one run |
| **30 Mbit/s** | 235,000/s in one early run, and the last row above |
| 30 Mbit/s, and only one batch in 32 while a peer receives more | 156,000 and 250,000/s |

30 Mbit/s covers a home with three times the mean load. A faster peer has only that much checked before the commit, after a burst of 64 MiB.
The last option checks far less and its gain was inconsistent, so it was not adopted.

The remaining loss exceeds what 0.375 GB/s of reads explains. An untested hypothesis: Linux throttles buffered write-back while reads are slow,
and `wbt_wait` had 8% of a profile on a busy machine. Direct writes are exempt, so writing with `O_DIRECT` and reading back through the page cache is the next experiment.

The read-back alone accounts for the loss. On a quiet machine, with the product code of `f946774` and `--warmup 6s --duration 8s`:

| Build | Result |
|---|---|
| `ebe09b5`, one run | 250,000 handoffs/s at 59.6 µs; two-copy p99 223 ms |
| As shipped, two runs | Neither finished, in 100 and in 62 s. The second printed no sample in its run phase. |
| `claimReadBack` returning false, one run | 250,000 handoffs/s at 54.3 µs; two-copy p99 751 ms |

The read-back stays: it keeps a failing disk from destroying only copies, and no home shares its disk with 99 other peers.

## 3,400 objects a peer

| `--objects 340000 --epoch 5s` | CPU µs per handoff | Read p99, ms | Two-copy window p99, ms | Disk bytes per payload byte |
|---|---|---|---|---|
| `ebe09b5` | 110, 117, 111 | 6.1, 6.7, 6.4 | 14, 19, 24 | 1.24, 1.27, 1.33 |
| `d2a62f8` | 124, 133, 121 | 8.0, 10.3, 8.3 | 29, 58, 28 | 1.32, 1.32, 1.29 |
| `ebe09b5` | 119, 113, 96 | 7.0, 6.1, 4.9 | 16, 15, 12 | 1.20, 1.20, 1.25 |
| `7b9ae6a` | 115, 118, 116 | 8.3, 7.6, 7.3 | 28, 28, 40 | 1.35, 1.40, 1.40 |

Each variant below is one change to a build that also proposed `PrepareHandoff` as deferrable. None is shipped.

| Variant, one or two runs | CPU µs | Read p99, ms | Two-copy window p99, ms |
|---|---|---|---|
| None | 119, 110 | 8.7, 7.0 | 83, 25 |
| One read a batch, with a buffer of its size | 106, 112 | 6.7, 6.4 | 28, 24 |
| No read-back | 115 | 5.9 | 17 |
| `GOMAXPROCS=1` | 103 | 13.4 | 23 |
| Batches of a sixth of the load, not a twelfth | 102 | 7.3 | 49 |
| `--reads 0` | 71 | | 20 |

The roofline is [15 µs](handoff-speed.md#roofline) for cryptography and copying. The 3,000 reads a second cost about 40 µs per handoff, so 55 µs needs cheaper reads too.
A profile of 20 peers on a busy machine was flat: `fdatasync` 21%, the Go scheduler 8%, its monitor thread 7%, AES-GCM and SHA-256 8%, writes of control messages 5%,
background garbage collection 1.4% and handshakes 0.6%.

## Small, fragmented batches

`--peers 15 --groups 10 --objects 15000 --epoch 10s --warmup 30s --reads 0 --writes 0 --fragment 0.3`, one run each on a busy machine, costs 316 µs and 1.81 disk bytes
per payload byte. A deferrable `PrepareHandoff` gave 295 µs and 1.73. It is not shipped, because three simulator seeds failed with its timing.
Those seeds were not recorded. Rebuilt on `0a44776`, the variant fails two simulator tests, neither on a safety check: a peer measures 1.15 times its uplink, and a hold lasts 72 s. `2d7c183` removed deferred appends.

In another run of that variant, `strace` counted 1.25 written bytes per payload byte, against 1.41 accounted: objects 1.01, labels 0.05 and the witness log 0.19, half of which are the zeros
that extend its file. The difference is consistent with the [accounting of large folios](copy-storage.md). With 4,000 objects a peer, 1.25 was accounted.
