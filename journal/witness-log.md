# Witness log: one append-only file

## Problem

Every handoff costs two log entries on each of five witnesses, and each must be durable before it is acknowledged. A witness keeps its
state in memory and reads the log only at start-up. So it needs a cheap durable append, an atomic replacement, and no bytes left on the
disk of a peer that has given up its seats. With 12,000 mostly idle peers, idle CPU and memory count too.

## Options and figures

A scratch program appended 2,000-byte random records, each durable before the next. AMD EPYC, 32 vCPUs, ext4 without a journal on virtio,
Go 1.26.8, while other jobs kept the load average near 30. Median (range) of three alternating runs. Bytes are `write_bytes` of
`/proc/self/io`. bbolt 1.5.0 had `NoFreelistSync` and a fill of 100%; pebble 2.1.7 had a 1 MiB cache and memtable. Neither deleted old records, which favours them.

| One log, 3,000 appends | p50 µs | p99 µs | CPU µs per append | Bytes per append | Anonymous RSS | Idle CPU, one 5 s sample |
|---|---|---|---|---|---|---|
| `logstore` | 225 (217–234) | 722 (589–780) | 130 (126–135) | 4,136 | 3.3 MB | 0.36 ms/s (it has no goroutine) |
| pebble | 351 (323–382) | 1,781 (815–1,938) | 298 (252–305) | 8,134 | 8.1 MB | 5.1 ms/s |
| bbolt | 814 (677–819) | 2,645 (2,078–2,661) | 533 (481–559) | 42,543 | 8.1 MB | 0.14 ms/s |

| 32 logs, 400 appends each | Appends/s | CPU µs per append | Bytes per append |
|---|---|---|---|
| `logstore`: direct I/O, extended with zeros 256 KiB at a time | 14,513 (9,873–14,520) | 200 (199–241) | 4,654 |
| Plain buffered append | 12,255 (10,976–13,916) | 265 (228–267) | 4,103 |
| Direct I/O into `fallocate`d space | 11,300 (10,252–12,947) | 235 (211–241) | 2,048 |
| Direct overwrite of an existing file | 14,941 (10,854–16,693) | 206 (193–210) | 2,048 |
| Buffered overwrite of an existing file | 14,943 (10,246–19,234) | 189 (170–233) | 4,096 |
| pebble | 9,601 (4,081–10,109) | 401 (375–480) | 8,093 |
| bbolt | 3,480 (1,476–4,092) | 1,376 (1,280–1,822) | 39,462 |

## Decision

Our own file. It takes half of pebble's CPU per append, and pebble's idle sample alone equals a peer's whole CPU budget of 0.5% of a core.

- **Records start on 512-byte sectors and bypass the page cache.** An append never rewrites a sector of an earlier record, and writes 2,048 bytes
  where the page cache writes 4,096. Where direct I/O is unavailable, the same format goes through the cache.
  This was wrong for drives with 4 KiB physical sectors: see [disk-faults.md](disk-faults.md).
- **The file grows by 256 KiB of zeros**, so most appends change no block mapping. This writes each byte twice. It takes 15% less CPU than
  `fallocate`; the rates overlap. On a journaling file system it should gain more, which was not measured.
- **Recycling the previous file** would remove the zeros (the "direct overwrite" row). It was rejected because the log of a group that the peer has
  left would stay on the disk.
- **A torn tail is told from damage** by searching the following sectors for another frame header. The header checksum covers a random salt and the offset,
  so a record's contents cannot pass for one. Damage to the last appended record is indistinguishable from a torn write; the restart rule treats it as a rollback.

## What failed

The first version detected a deleted file with `fstat` after each append. Once a timestamp has been queried, Linux gives the next write a
fine-grained one, which dirties the inode, and this file system writes a dirty inode even for `fdatasync`. Buffered overwrites fell from 12,090–12,468/s to
4,961–9,363/s (two runs each); direct ones did not change measurably. `statx` with only `STATX_NLINK` does not query timestamps.

## Review

By models that wrote none of the code, before wire version 2.

- **Loss of whole groups.** A peer deleted a witness log that passed its checksums but did not replay. A downgrade or a replay bug hits every replica alike.
  Fix: Refuse to start. (`TestPeerKeepsAnIntactWitnessLogThatItCannotInterpret`)
