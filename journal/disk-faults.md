# Disks that fail, misread and fill up

## Problem

On real processes: one disk in ten that damaged every tenth copy lost 126 of 1,000 documents in 35 epochs. One wrong read of the label file at start-up
erased 32 documents. A power failure that destroyed one physical sector took acknowledged frames of the witness log with it. On a full btrfs a peer
could not wipe, report danger or start. The tests are in `test/disk_faults_test.go`.

## Reading back before the commit

Until the commit the sender still has its copy, so damage that is found then costs nothing. The writer keeps a CRC of the pages that it writes, and after the fsync
reads them with `O_DIRECT`, which leaves the cache warm and needs no second decryption.

`go test -run '^$' -bench Rotation ./internal/storage/blobstore` with `GOMAXPROCS=8`, 32 stores at full speed, 3000x (600x for lognormal). ext4 on virtio, shared with other jobs.
Median (range) of three alternating runs.

| Thousand objects/s | No read-back | Every batch |
|---|---|---|
| 4 KiB, batch 16 | 57 (53–68) | 47 (40–52) |
| 4 KiB, batch 256 | 339 (282–417) | 178 (175–180) |
| 200 KB lognormal, batch 16 | 11.2 (8.7–14.3) | 4.8 (4.5–4.9) |
| **CPU µs per object** | | |
| 4 KiB, batch 16 | 63 | 68 |
| 4 KiB, batch 256 | 17 | 20 |
| 200 KB lognormal, batch 16 | 487 | 612 |

It halves the rate of a saturated disk. At a home's 5.6 documents a second it costs about 1 ms of CPU a second. So a store reads everything back up to
30 Mbit/s (at first 100: see [handoff-cost.md](handoff-cost.md)), and a sample beyond that: a home gets the full check, and a fast peer is still caught by its first sampled fault. The unlimited variant is the
shipped code without the call of `claimReadBack`. A drive may answer from its own cache, and later decay is not covered; for those the peer stops at its first confirmed loss.

## When a peer stops accepting

After one fault that a second read from the device confirms. A threshold of several would spend documents to spare a volunteer one command.
A receiver's digest failure only makes the sender verify its own copy, GCM tags and SHA-256, so bad memory in a receiver disables nobody.
A copy that reads again takes its fault back once it has left, because only its handoff clears the damage in its record. The damage record names the copies that were damaged
when it was cleared: otherwise each restart finds them again and stops the peer. A timestamp would have been smaller, but would miss the decay of older copies.

## Labels

- A slot that reads as zeros looks free, so no checksum can reveal a wrong read. Opening reads until two reads agree, and then sets aside all space without a label. That space is
  released only after another read: 3 minutes later if no group expects an absent copy, when the store empties, or when a batch needs the room.
- Running the CRC backwards locates any one wrong byte in linear time. A damaged digest is recomputed. The key has no checksum, so its 256 single-bit neighbours are tried
  against a GCM tag. Repairs stay in memory, because the copy leaves within an epoch and a write could harm the sector's other 31 labels.

## Torn label sectors

A store or wipe rewrote a sector with up to 31 labels of other copies. `TestPowerFailureThatDestroysALabelSectorLosesNoOtherCopy` destroys each sector in flight, and lost them.

| Option | Result |
|---|---|
| One sector for each label | Not built: a batch of 4 KiB objects would write twice as much. |
| A mirror of the label file | Not built: one more fsync in every store and wipe. |
| Own sectors for each batch, and a backup in free pages before a partial wipe | Chosen. A handoff of a whole batch costs the same, and the format is unchanged. A partial wipe takes two fsyncs, and shares neither. |

`GOMAXPROCS=4 go test -run '^$' -bench Rotation/4K -benchtime 600x ./internal/storage/blobstore`, three alternating runs at load averages of 200 to 750, in thousand objects/s.

| 4 KiB objects | Before | After | Disk space per live byte |
|---|---|---|---|
| Batch 1 | 3.9, 0.2, 5.6 | 3.6, 2.9, 3.4 | 2.04, then 3.01 |
| Batch 64 | 64, 48, 66 | 62, 51, 61 | 1.27, then 1.27 |
| Batch 64, fragmented | 38, 26, 35 | interrupted, 26, 25 | 1.47, then 1.48 |

A crash can leave a label and its backup. Opening treats them as one copy, whose wipe erases both. On a full file system there is no backup, because a wipe must not need space.

## Witness log

Frames now start on 4 KiB sectors. `BenchmarkAppend`, three alternating runs at a load average above 100: 1,234, 1,185 and 421 µs with 512-byte frames; 499, 449 and 382 µs with 4 KiB.
That shows no slowdown, and is too noisy to show more. A small append writes eight times the bytes, so it counts as at least 1 KiB towards the next checkpoint.

Keeping only the file's valid prefix was the first plan. A checkpoint has one record per group, so one bit in the first would still lose every group. The log therefore returns
all valid records and marks the gaps, and each replica keeps its writes up to the first missing sequence number. A last frame that is one bit from valid is damage, not a torn write.
So is one with a valid header or intact padding, if none of its 512-byte sectors is all zeros. A mistake in that direction costs one replica.

## Full copy-on-write file systems

A reserve file was rejected without a trial: a program that is still writing takes the released space first, and an upgraded peer on a full disk has none. Each write that must succeed instead has a form without a data block.
A new label file on btrfs has copy-on-write disabled, which also makes a wipe overwrite the real key. An older one falls back to punching holes over the copies' bytes, and over
label pages without a live slot. The state is recorded as the length of a hole. A failed append gives way to a due checkpoint, and the last checkpoint is an unlink.

## What the simulator found

- A label that was misread as free was read again only at the 3-minute sweep, which broke P5 and left spare copies. The holder now rereads with a backoff of up to 20 s.
- A peer with unreadable labels answered a recovery as if its list were complete, so the group could open without the newest version. Such a peer now counts as not asked.

## Review

By models that wrote none of the code, before wire version 2.

- **Stalled handoff.** One transient read error marked a copy as damaged until the peer restarted.
  Fix: The sweep reads damaged copies again. (`TestCopyMovesAgainAfterTransientReadError`)
