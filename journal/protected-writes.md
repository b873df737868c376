# The cost of a protected write

## Problem

Once a write waited for its parity, 64 writers reached a sixth of the release's rate. Each write had its own stripe, and each of its 11 rows its own handoff before the confirmation.
The targets were a lone put of 200 KB within 4 times the release's on loopback and within 5 s on home links, and half the release's rate for 64 S3 PUTs of 4 KiB.

## Floor

A protected write needs two disks in turn, each with a sync of the bytes and one of the keys. It needs three rounds of Raft: the store's preparation, the stripe's keys, and the commits.
E6 adds one ReadIndex round for the column. The release needs one disk and two rounds.

| For one write, with 7 witnesses | Release | Floor |
|---|---|---|
| Rounds of Raft | 2 | 3, and one ReadIndex |
| Syncs, if none is shared | 14 + 2 | 21 + 4 |
| Bytes sent before the confirmation, over the document's | 1 | 2 |
| Handoffs afterwards | Up to 11 | 11, divided by the writes that share them |

So the floor is about 1.6 times the release's latency, and 0.64 of its rate before any dispersal. The release pays for dispersal too, through its early stripes.

## Changes

100 peers and 64 groups on a quiet 32-core machine with one disk, by `benchmarks/writes/measure.sh s3:64:4096:DURATION package:1:200000:1500ms:20ms`.
The rows come from separate series on that machine, in which the release reached 1,060 to 1,440 writes a second. The last one also includes the cheaper disk writes of [the dense peak](dense-peak.md).

| Change | Runs | 64 S3 writers, a second | CPU ms, and syncs, for each | Lone put, ms |
|---|---|---|---|---|
| The client waits for an established stripe | 1 of 10 s | 200 | 115 | 49 |
| T1 from the derivation's commit, with the staged commit | 1 of 10 s | 170 | 127 | 29 |
| A lease of the encoder, and the work inside `StartDerivation` | 3 of 12 s | 534 to 559 | 35; 34 | |
| The entries in two pairs | 3 of 12 s | 627 to 686 | 30; 26 | |
| A lease only under load, with jitter; cut stripes | 3 of 20 s | 639 to 670 | 28 | 23 to 25 |

- **T1 by the exact measure.** Rows that are all on an encoder other than the holder survive any one peer. That shortens the wait, and saves no work.
  Every entry now leaves the members of such a stripe a tolerance of 1, and the leader keeps a member from its encoder. A handoff that was prepared before the stripe counts as if it had committed.
  The stripe of an absent encoder used to be dropped. It now stays, and its members get a new one outside the budget. `status` counts such documents as `undispersed_count`.
- **The lease.** A group keeps its encoder for 3.75 to 6.25 s, and the rows of each class then leave in one transfer: 0.5 handoffs for each write instead of 11. Its stripes take their slots from one permutation, so they use about 12 classes instead of 16.
  The price is that a confirmed write tolerates only one loss for up to 7 s. So a lease begins only once a leader's groups start five derivations in about 4 s.
- **Two pairs of entries.** `Stage` waits up to 200 ms for the encoder, and then shares its round with `PrepareDerivation`. The store's `Commit` follows the encoder's without waiting for its result. The ledger's checks are unchanged.

## Result

Three alternating runs against `ba9d0474`, as median and range. Every document was read back.

| | `ba9d0474` | `5c7c9104` | Ratio |
|---|---|---|---|
| 64 S3 writers for 20 s, 64 groups, a second | 1,292 (1,236–1,359) | 658 (639–670) | 0.51; the worst pair has 0.48 |
| The same with 1,024 groups | 362 (345–374) | 381 (373–407) | 1.05 |
| Lone `Put` of 200 KB, median ms | 12.5 (11.4–13.4) | 23.0 (23.0–24.9) | 1.8 |
| Lone S3 PUT | 9.0 (8.9–9.8) | 20.0 (20.0–22.4) | 2.2 |
| Lone `custody put` | 37 (37–43) | 61 (53–61) | 1.6 |

After the last of the 64 writers, 2,199 to 2,305 documents were undispersed, which is 3.5 s of writes, and none after 6.8 s. With 1,024 groups it was 1,044 to 1,129, and 6.9 s.
The release had 3,525 to 4,636 documents without any protection, and several hundred after 7 s. With 1,024 groups its own early stripes limit it, and neither version can share many handoffs.

On 24 emulated homes, by `custody bench --links home --writes 2 --duration 75s`, one run each on a machine that other work loaded:

| Rotation | Late packets of the emulator | Writes answered | Median; p99 |
|---|---|---|---|
| Nearly none: `--epoch 10m --objects 240` | 10% | 156 of 156 | 2.2 s; 3.9 s |
| 42% of the goodput: `--epoch 20s` | 43% | 19 of 161 | 5.8 s; 13.7 s |

**The target is therefore not shown on loaded homes.** The second run mostly measured its emulator. With `--epoch 60s` the load phase failed twice, and it did not end at `b7a371d7` either.
The loader repeats a store whose outcome is unknown, and that overwrite is staged beside the import that fills the uplinks.

## Where the time goes

| | Limit | Median | Slowest 1% | Why the slowest were last |
|---|---|---|---|---|
| Lone `Put`, loopback | 20 ms | 23 ms | 31 to 41 ms | Not traced |
| One of 64 S3 writers | 70 ms | 90 ms | 295 to 319 ms | Probably the leases that end together. Without their jitter it was 392 to 463 ms. |

Under 64 writers the archive's processes used about 19 of the 32 cores, and the disk made about 17,000 syncs a second. The release made 21,000.
A write had 113 messages, of which 76 were Raft's, and 26 syncs, of which 20 were the witness log's. The release had 60 and 15.
A profile of 40 peers, before the pairs of entries, was flat: half was in the kernel, 14% in writes to sockets, 12% in the witness log, 11% in the scheduler and 6% in handshakes. Waiting was not measured by phase.

## What failed, and what remains

- **Sharing a stripe among concurrent writes** gains nothing here: 64 writers on 64 groups had one column request for each write. Writes share a derivation only once four are running in their group.
- **Keeping stores off the leased encoder** lowered the handoffs from 0.51 to 0.47 for each write, within the noise. It broke the collectors of the placement classes, and was dropped.
- **A lease after any two writes within 4 s** left 1,024 groups at 9.3 handoffs for each write and 180 writes a second, and delayed the dispersal in idle archives.
- **A `Stage` that waited for its encoder without a limit** made the client take the receiver for a hung one, and upload again.
- **Ranking the member's holder last** as its encoder was not enough, because a search for a fast uplink asks last resorts too. The first search now omits it.
- S3 and `put` look the name up to keep its evidence, which costs a further ReadIndex round. A bulk load still polls `AwaitProtection`.
- The undispersed rows have no hard bound. An encoder with over 16 MiB of them declines, but does not refuse.

## Availability on a quiet machine

Both targets are missed. These runs had 32 cores, and `bench` was built with the default timeout of 30 s for each operation.

`custody bench --peers 100 --witnesses 7 --objects 5000 --groups 16 --reads 300 --writes 10 --scenario night --duration 30s`, three alternating runs with random seeds:

| Build | Writes answered, % (target 98) | Reads answered, % | Failed writes: no majority; awaiting a repair; unprotected |
|---|---|---|---|
| `b7a371d7`, before the staged commit | 92.9, 98.1, 88.9 | 88.9, 99.3, 87.6 | 168; 22; 19 |
| `65e0be7f` | 94.5, 98.2, 94.8 | 88.9, 96.4, 90.7 | 118; 11; 0 |

Most failures came from the two to four groups that had lost their majority. No run had a violation.

`custody bench --links home --epoch 60s --seed 1 --warmup 15s --duration 75s`, one run each, side by side, with under 0.6% of the emulator's packets late:

| Build | Writes answered (target 99.9%) | Sampled error |
|---|---|---|
| `b7a371d7` | 1 of 22 | Stored, but unprotected |
| `65e0be7f` | 0 of 22 | Parity has not protected the new version in time |
| `65e0be7f` with `--writes 2` | 4 of 180 | The same |

Every load finished without a repetition, and every read of the run phase was answered. A time limit interrupted the read-back of the first and third run.
The import's own parity was still being computed, so the writes may have waited behind it. The simulator [confirmed that](bugs/import-starved-single-writes.md).
A group replaces a witness after 30 s of silence, which is the length of that night, so `TestKnownIssueSuddenNightStopsTheWritesOfAGroup` stays open. A shorter timeout would replace the witnesses of every reboot, and was not tried.
