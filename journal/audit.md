# Auditing a rotating archive

## Problem

The audit compares 40 million records with 12,000 disks in bounded memory and in 3 minutes, while 67,000 objects move
each second. No two reads happen at the same instant, so a plain comparison reports every object that moved in between.

## Options

The first three were rejected by arithmetic, not built.

| Option | Why not |
|---|---|
| Load all records and all listings, then join | 40 million x 32 bytes twice, and minutes between the two reads of one object |
| For each group, list its copies on every peer | 1,024 x 12,000 = 12 million calls, nearly all of them empty |
| Pause rotation first | Changes what it measures, and suspends P5 |
| **Two independent passes, each with an exact recheck** | Chosen. Calls grow with the number of batches, not objects. |

**Records to disks.** List up to 65,536 records of a group, and ask each holder which of its copies are absent. Read the
record of an absent copy again. No copy becomes current twice, so one that is still current was current throughout, and is
missing. Otherwise check its successor.

**Disks to records.** List a disk, and ask each group for verdicts. An obsolete verdict is final, so the only question is
whether the wipe comes: the copy is a duplicate if it is still there after 15 s. A verdict does not say who holds the copy,
so a cloned disk would pass as current. One record per transfer exposes it, because a transfer has one receiver.

## Measurements

200 peer processes, 32 groups, 1.25 million objects of 4 KiB: groups of full size, and 1/32 of the population. The 32 cores
were shared with other work, so wall times are pessimistic.

| Run | Load average | Wall | CPU of the audit | Peak resident |
|---|---|---|---|---|
| `audit`, 10-minute epoch, three runs | 125 | 6.1, 5.4, 3.2 s | 6.3, 5.5, 5.8 s | 314 to 336 MB |
| The same, before the change below | 420 | 18.7, 11.5, 15.4 s | 6.6, 5.2, 6.3 s | 320 to 349 MB |
| `audit`, 10 peers frozen | 130 | 15.6 s | 5.5 s | 346 MB |
| `audit`, 60 s epoch | 125 | 16.2 s | 18.6 s | 334 MB |
| `status` | 120 | 0.5 s | 0.6 s | 39 MB |
| `status`, 10 peers frozen | 115 | 6.1 s | 0.8 s | 40 MB |

No run reported a missing or duplicate copy. With frozen peers, `status` and `audit` both counted 56,918 stranded objects.
The full population was not run. Scaled by 32, an audit takes 100 to 200 s and about 190 s of CPU on one machine.

## What failed

The first version used one 6 s timeout throughout, and dropped a peer or group after one failure. With 10 peers frozen it
reported 51 unreachable peers and 8 incomplete groups: its own requests queued for longer than the timeout. It now probes
every peer and group before any load, and gives those that answered five times as long. The rerun reported exactly the 10,
but at a load average of 130 instead of 420, so it does not isolate the change.

## Open

At a 60 s epoch, CPU triples, probably because each object that moved during its group's listing costs one `GetRecord`.
A query for many records would remove that. Until then, use `--shard` for short epochs.
