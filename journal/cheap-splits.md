# What a split costs before it heals

## Problem

After a split of 70 s, 12,000 peers needed 20 to 30 s to answer reads again. We had looked for the cause in the heal. The counters of the machines showed it earlier:
during the split they were 80% busy, with 1,050 TCP connects a second each against 55 before, and with a third of the useful work. At the heal, all pending dials completed at once.

## Changes

Each row is **one run** of 2,400 peers on 20 machines with 4 vCPUs, with the density and the read rate of [full scale](twelve-thousand-peers.md), after a storm. The machines differed between runs.

| | `bbbc6f2` | With 1 to 5 | With 1 to 8 |
|---|---|---|---|
| Idle share of the median machine in the split | 34 to 44% | 56 to 62% | 60% |
| TCP connects a second on a machine | 850 | 275 | 285 |
| Reads answered in the interval that begins 4 to 7 s after the heal | 91.2% | 98.3% | 99.7% |

The first figure of the last row counts reads by their end, and the others by their start. The runs do not isolate the changes, but the counters by cause do, because each change removes another kind of message.
They are for one peer.

| | Change | Before | After |
|---|---|---|---|
| 1 | A witness without a leader holds a request until it has one. Holders polled every witness in each round. | About 8 refusals a second | 0.85 |
| 2 | A holder connects to the majority of one group in 20 s, not of six. | 9.6 such handshakes in a storm; 120 connections | 5.2; 78 |
| 3 | An isolated client keeps its candidates. It drew up to 256 new ones for each comparison of views. | Not separable | |
| 4 | A dial starts a second TCP connect after 5 s, not one every 2 s. | 5 connects for a silent peer | 2 |
| 5 | In a mass failure the groups begin their repairs 0.3 s apart. | 1,601 replacements at full scale | 185 |
| 6 | The sweep omits copies whose handoff is near. It also made holders find, and then probe, groups that they did not need. | 99 kB and 6.4 handshakes for `CheckCopies` in a split with its heal | 22 kB; 1.4 |
| 7 | A read is confirmed through any connected witness. | 8.8 handshakes for `ReadReplica` | 9.1: **no gain by this counter** |
| 8 | Only the first views of a comparison carry contacts, and few peers without a lease are asked for a check. | 83 kB of views | 11 kB |
| 9 | A leader repeats a probe once in a tick. Raft sent its whole backlog again for each of the heartbeats that had queued during a dial. | 188 kB of Raft messages | 116 kB, at full scale |
| 10 | A push above 1 kB is first offered as digests. | 6.9 copies of a large alert, in the simulator | At most 3 |

Change 1 also resumes a group's rotation at random within 12 s. Otherwise every peer starts its one overdue batch in the same second, which [pacing](start-pacing.md) cannot prevent.

## Costs

- Change 5 leaves a group short of witnesses for up to 5 minutes after a real mass loss, unless the peers are revoked. At 5% churn an hour, a group with three of five then loses a third with a probability of 1.3% at most.
- After change 6, a deleted copy whose notice dropped off the leader's list of 4,096 stays for up to 10 minutes instead of 3.

## What went wrong, or was left

- The first version of change 1 looped without a pause when a leader with too few voters refused at once. Recovery tests hung.
- The first detector of change 5 counted all suspect peers. An independent reader showed that ordinary churn would keep it on for good, because leaders keep calling absent holders. It now counts witnesses.
- Postponing reports of absence would have saved 100 kB in a split of 70 s, and nothing in a longer one. We did not build it.
- A limit on dials in the transport would have been one mechanism instead of 1, 3 and 4. But absent peers would fill it, and a client would then refuse reads from a holder that has returned.
- Answered reads still take 2 s at the median *during* a split. After a storm half the witnesses of the larger side lack a lease too, and each of their answers waits for a comparison of views.
