# Copy storage: reused extents against a file per batch

## Problem

A handoff writes a batch with two ordered fsyncs (bytes, then keys), and later reads it and wipes it with a third. One object must be wipeable alone,
labels must outlive lost bytes, and the quota must hold. Both designs therefore keep labels and keys in one file of 128-byte slots, where a wipe is an
overwrite in place. They differ in where the bytes go:

- **File per batch** (commit `fce5e6b`): create, write, fsync, fsync the directory, and later unlink. A single wipe punches a hole.
- **Reused extents** (shipped): one sparse file with a first-fit allocator. Freed pages keep their disk blocks, so the steady state is an overwrite.
  One file replaces a set of fixed segments because an object of any size then has one contiguous extent.

Two variants of reused extents were measured as local patches: `O_DIRECT` for the bytes, and `POSIX_FADV_DONTNEED` on each freed extent.

## Figures

`go test -run '^$' -bench Rotation -benchtime 1500x ./internal/storage/blobstore` (600x for lognormal sizes). 32 stores in one process each store a batch, then read and wipe a random
older one. A batch has between half its limit and all of it. Lognormal sizes have a mean of 200 KB, including one of 32 MiB in 2,000. "Fragmented" adds one
single-object wipe for every eight objects of the limit. AMD EPYC, 32 vCPUs, ext4 without a journal on virtio. Other jobs shared the machine and the disk (load average about 30),
so the ranges are wide. Median (range) of three alternating runs.

| Thousand objects/s | File per batch | Reused | Reused, `DONTNEED` | Reused, `O_DIRECT` |
|---|---|---|---|---|
| 4 KiB, batch 1 | 2.8 (2.2–3.1) | 4.8 (2.7–5.0) | 4.7 (4.1–5.4) | 4.2 (3.6–4.2) |
| 4 KiB, batch 16 | 27 (26–27) | 47 (36–55) | 43 (41–48) | 37 (37–38) |
| 4 KiB, batch 64 | 79 (72–86) | 119 (63–154) | 131 (126–147) | 86 (84–90) |
| 4 KiB, batch 256 | 162 (161–176) | 286 (212–344) | 264 (264–309) | 122 (113–127) |
| 4 KiB, batch 64, fragmented | 44 (37–50) | 69 (55–81) | 61 (52–71) | 43 (37–43) |
| **MB/s** | | | | |
| Lognormal, batch 16 | 944 (726–1,033) | 1,766 (1,766–2,015) | 1,685 (1,578–1,689) | 496 (448–542) |
| Lognormal, batch 16, fragmented | 594 (571–738) | 1,475 (1,416–1,508) | 1,618 (1,566–1,662) | 552 (540–554) |
| **CPU µs per object (write, read, wipe)** | | | | |
| 4 KiB, batch 1 | 1,281 | 798 | 887 | 917 |
| 4 KiB, batch 16 | 275 | 92 | 97 | 109 |
| 4 KiB, batch 64 | 101 | 42 | 38 | 44 |
| 4 KiB, batch 256 | 44 | 22 | 25 | 29 |
| Lognormal, batch 16 | 959 | 614 | 694 | 902 |
| **`write_bytes` per payload byte** | | | | |
| 4 KiB, batch 64 | 1.124 | 1.385 | 1.123 | 1.123 |
| 4 KiB, batch 256 | 1.089 | 1.179 | 1.089 | 1.089 |
| Lognormal, batch 16 | 1.006 | 1.036 | 1.006 | 1.006 |
| **Disk space per live byte** | | | | |
| 4 KiB, batch 256 | 1.05 | 1.45 | 1.45 | 1.45 |
| Lognormal, batch 16 | 1.00 | 1.33 | 1.34 | 1.34 |

In a profile at batch 256, hashing and AES-GCM with its key setup took 44% of the CPU, fsync 18%, and reads and writes 10%.
A store of 100,000 copies has 164 bytes of heap per copy and opens in 0.2 s.

## Decision

Reused extents through the page cache: 1.5 to 2.5 times the rate of a file per batch, for a third to two thirds of the CPU. The costs:

- Freed space is retained up to the larger of 32 MiB and the live bytes. It counts against the quota, and is released when a batch needs it or the store empties.
- The file is sparse, so its apparent size can exceed the quota. Without hole punching (macOS, Windows) only its end is released.
- Losing the one file loses every copy's bytes, and batches share fsync failures and each other's dirty pages. A large object is therefore synchronized every 17 MiB.
- Space is freed in whole pages, so wiping one 4 KiB object between two others frees nothing until they leave.

`O_DIRECT` loses because every read goes to the disk, although here all data fitted in the page cache.

## Surprises and mistakes

- **`write_bytes` overstates what reused extents write.** Linux charges a whole large folio when part of it is dirtied, but ext4 writes only the dirty blocks. In a trace of
  `block_bio_queue` over both lognormal workloads, the process passed 13,077 MB to `write`, was charged 13,369 MB, and submitted 13,140 MB. At 4 KiB and batch 64 the
  figures were 2,295, 2,758 and 2,537 MB; the submitted excess is about one page per fsync, from rounding label writes to pages. `DONTNEED` makes the counter exact for up to 13% more
  CPU, so it is not used. Measure disk bytes at the device.
- The same trace shows one 4 KiB inode write for nearly every `fdatasync`, which `write_bytes` omits: this file system writes a changed timestamp. A batch costs about nine disk requests, and that limits small batches.
- **The first allocator destroyed data.** A batch is padded with zeros to a whole page, but the allocator checked only that the unpadded length fitted a freed extent, so the
  padding overwrote the next copy. The randomized accounting test and the fragmented benchmark both found it; `TestPaddingNeverOverwritesTheNextCopy` covers it.

## Review

By models that wrote none of the code, before wire version 2.

- **Data loss.** After a failed wipe the store still listed the copy as intact, although its key was overwritten. A recovery could adopt it, which makes the other copies obsolete.
  Fix: List it as missing. (`TestCopyIsListedAsMissingAfterItsWipeFailed`)
- `TestClientSlowReaderNeverMixesVersions` failed once in 11 runs. A wipe zeroed the key, ran fsync, and only then ended the reads. Meanwhile a scan showed no copy while the holder still streamed it. With 3 s added before the fsync, the test failed 3 times of 3. The bytes were a correct, complete version.
  Fix: Reads end before the key is overwritten. With the same delay the unchanged test passed 3 times of 3.
- Left at that time: Labels are validated in both `holder` and `blobstore`, because the simulator replaces the latter.
- Found correct: fsync: a failure fails every writer that shared it, a retry rewrites the same sectors, and caches are dropped on opening.
- Found correct: Durability: `blobstore` and `logstore` changed only names. Responses still wait for their fsync, and the delayed fsync of followers was removed again.
