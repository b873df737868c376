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

## Transient failures

The run on 1,000 machines showed that the probe is no cure. Its shards counted 2,153 unreachable peers where 2,055 had been removed or
switched off, so 1% of first contacts with a running peer took over 6 s. It left 17 of 1,024 groups unchecked, two of them in one shard that checked nothing, which points at
the asking machine or its links and not at the groups. Every shard ended within about 30 s. A stopped peer was also given up at once, so one that was restarting counted as dead.

| Option | Result |
|---|---|
| A longer probe | Not built: it does nothing for a refused connection or a later failure. |
| Set the failed work aside, and repeat it at the end | Not built: it must keep 40 bytes for each stranded object, or list the groups again. |
| **After a failure, ping the target for 30 s while its requests wait** | Chosen. One outage per target, and the probe makes those of the shard's dead peers overlap. |

30 s is also the silence after which a group replaces a witness. The price is that an audit with a dead peer takes at least that long, where a refused
connection cost nothing. The recheck period now counts only pauses, because a holder that returns after a 20 s wait has had no time to wipe. This was not run on many machines.

## Status on a slow machine

`status` did not finish in 45 s on 1 vCPU at 12,000 peers. It costs 1.2 ms of CPU per peer, 70% of it in the TLS handshake, so 14 s at 12,000 on a fast idle core. It also made
12 waves of 1,024 calls, each of which can last 6 s where first packets are slow. The measurement found a worse fault: on a slow core, the command's own
handshakes queue past the reply timeout. With 1,200 healthy peers and 102 groups, under `taskset` on one core, in alternating runs on a busy machine:

| Share of the core | Version | Wall | Unreachable peers | Groups without a majority | Unpolled peers |
|---|---|---|---|---|---|
| All | 1,024 calls at once | 1.5 s | 0 | 0 | |
| All | 256 per core, none started after 10 s | 1.5 s | 0 | 0 | 0 |
| A tenth (nine busy loops) | 1,024 calls at once | 12.5, 13.3, 13.3 s | 843, 1,063, 932 | 52, 79, 68 | |
| A tenth | 256 per core, none started after 10 s | 13.0, 11.6, 12.9 s | 0, 0, 0 | 0, 0, 0 | 185, 0, 283 |

Asking the witnesses which holders are alive would need no handshakes, but they do not know: a leader hears from a holder only at a handoff.

## Open

At a 60 s epoch, CPU triples, probably because each object that moved during its group's listing costs one `GetRecord`.
A query for many records would remove that. Until then, use `--shard` for short epochs.

## Review

By models that wrote none of the code, before wire version 2.

- **False violation.** The audit reported a copy with a read error as missing.
  Fix: The holder answers with an error, so the audit asks again and is then incomplete. (`TestAuditDoesNotReportCopyAsMissingDuringReadError`)
- Left at that time: While one copy has a read error, the audit counts all copies of its holder as stranded, until a handoff or read records that copy as corrupt.
