# A large group on a slow uplink

## Problem

In the [fifth promise check](promise-check.md), witnesses in danger kept the log of a group of 8,000 objects for over 64 s, and listings of it timed out.
The leader had 5 Mbit/s each time.

We reproduced that with a copy of the checker that gives four homes in five that uplink, skips the random faults, and replaces all witnesses of the group three times.
Its leader logged each member's lag and the bytes of each message kind.

- On a faster link that load sends about 1,000 kB/s of Raft entries. The slow one carries 600 kB/s.
- The learner's connection got the same share as a follower's. After 15 s for its snapshot, its lag stayed between 650 and 1,440 entries; promotion needs 32.
- By reading: a repeated command became a further entry, and a backlog of events became one reply of up to 32,768.

## Each change's gain

One run of three replacements for each row, with seed 3, on a shared machine at load averages of 45 to 270. The checker stops waiting for a witness after 64 s.

| Build | All five witnesses replaced, s | `ls --timeout 5s` afterwards, s |
|---|---|---|
| `179c640` | 59, 72, 74 | 12, failed, failed |
| With shared entries for repeated commands, and few new transfers while a learner has taken over 2.5 s | 51, 57, 26 | 43, 40, 14 |
| Also bounded pages of events, and pages of 128 KiB of records instead of 512 | 54, 72, 49 | 49, 68, 45 |
| Chosen: the same with 1 s and 256 KiB; one replacement only | 50 | 41 |
| The chosen code without the limit on new transfers | 75, 73, 56 | 24, 35, 40 |

The limit on new transfers shortens the replacement. The shared entries probably make failed listings rarer, and replace the special case for `Adopt`.
**The smaller pages show no gain of their own**, and lengthen a listing. They stay because a page of 512 KiB took an estimated 3.5 s of the 5 s timeout.

We did not restore the [transfer of leadership to a better link](leader-link.md). When all witnesses are in danger, the first successor is the only one that may lead.
The margin is small: five snapshots of 1.2 MB at about 170 kB/s still take most of the limit.

## Reads from outbound-only holders

In the two records that we examined, every final read over 1.8 s began in the first 5 s of its sweep, when the documents of up to 3 MB are read.
We infer that one of those fills the holder's or the relay's uplink, while another read needs a handshake on each of two paths.
In four of the five refusals the client had cancelled the read itself, because a ping over such a path took 1.5 s. That ping now gets 3 s.
The fifth read simply took longer than the checker's 3 s, and that can recur.

## Promise checks afterwards

The checker now also accepts a refusal as `corrupt` if it falls within an injected read error and names that file and `EIO`. A run of `bbbc6f2` with seed 489878529 had that false alarm as its only failure.

| Seed | Links, peers | Operations | Result |
|---|---|---|---|
| 789019941 † | mixed, 24 | 98,645 | pass |
| 195775866 † | home, 70% outbound-only, 36 | 100,355 | pass |
| 364889233 | mixed, 24 | 92,939 | pass |
| 882172289 | home, 70% outbound-only, 36 | 84,829 | pass |
| 92882419 | mixed, 24 | | **Aborted: `recover-group --all` called a small group closed** at about 705 s, although it had accepted a put at 642 s. The report probably predates the slow last steps for the large group. |
| 208294964 | mixed, 24 | | **`ls --timeout 5s` failed, so no listing confirmed the rotation** after the damage phase. The recovery of the large group took 322 s. Interrupted in the last phase. |

The product was `4c1fe3f`; † also had diagnostic logging and the [rejected slower margin](paced-streams.md#a-second-attempt-at-full-and-shared-links). Load averages were 10 to 85.
Both failures are open, and neither of those two records was checked further.
