# Storms and heals on saturated processors

## Problem

With parity, 12,000 peers on 400 cores collapsed: a storm answered 87% of the reads, the 35 s after a heal 40%, and the machines were still saturated 100 s later.
The steady state took 57% of them, so a fault has less than its own size in headroom, and any reaction that grows with slowness sustains itself.

## Method

240 peers in 20 groups, with 720,000 documents and their parity in memory, ran on four cores, in one network namespace for each 12. The 20 load generators read 120 times a second.
A sixth of the peers were alerted, and switched off after 50 s. A 60/40 split of 70 s followed. One archive served all runs, and its peers were restarted on each build.
The machine's speed varied by a factor of two, so each row is one run with its steady cost beside it, and the counts are better evidence than the shares. Counts are for one peer.

| Build, with all changes above it | Steady CPU | Storm, first 10 s: handshakes for reads; reads answered | Split: handshakes; columns sent | 10 to 40 s after the heal: handshakes; reads answered |
|---|---|---|---|---|
| `0d460566` | 0.39% | 5.3; 94% | 25.7; 213 | 37.6; 57% |
| 1 | 0.74% | 5.3; 83% | 7.9; 52 | 20.3; 92% |
| 2, the first half of 3, and larger batches | 0.58% | 4.5; 79% | 9.6; 66 | 17.3; 96% |
| 3 to 7, beside another process on half the cores | 0.48% | 2.3; 97% | 10.8; 73 | 18.3; 96% |
| 8, on cores of its own | 0.52% | 1.7; 99.9% | 11.0; 79 | 13.8; 98.1% |
| 9, and 11 over 30 s | 0.54% | 1.4; 99.5% | | 16.8; 98.0% |
| 10, and a gentler alert instead of 11 | 0.56% | 2.0; 97.5% | | 12.7; 98.9% |

In the second to fourth row, the split's counts omit its first 15 s. From the third row on, the builds also have other changes that make a transfer and a status cheaper.

## Changes

1. **A mass failure of holders pauses their marking.** Readers reported the holders beyond the split, leaders marked them, fills reported the rest, and nearly every stripe was filled. The marks also outlasted the heal by up to 20 minutes, because a holder that was only cut off has no reason to call.
   Six failed pings within a fifth of an epoch now start a pause of that length, and a marked holder is pinged at doubling intervals. A lasting mass loss is repaired 2 minutes later, or 5 in an overload.
2. **An alert starts slowly.** Its period begins at 24 s and halves each second. By itself that gained nothing, because the limit of 25 s was below what the processors could do. The limit is now 60 s.
3. **A late witness no longer causes dials.** A read that was late by 0.3 to 0.5 s dialled up to six witnesses, which was 60% of a storm's handshakes. Such a hedge now waits for longer than any recent reply has taken, up to 2 s.
   The first version used the typical latency, which omits the slowest peer and so missed the onset. A failed call dials only what a majority lacks, and a holder without a connection asks only the leader.
4. **Background work stretches with the latency,** by `Reactor.ScaleInterval`: gossip, the search for neighbours, and the timeouts that make a leader start a learner's snapshot again. Moves that only even out the seats wait.
5. **Gossip has a budget of flushes,** because a flush costs a message on each link however little it carries. At full scale a peer flushed almost every second.
6. **A congested client decodes one unlisted copy at a time.** After the heal at full scale, 56 decodings succeeded beside 20,149 reads that failed for their holder.
   A client that repeats a comparison of views adds 32 peers of its table to its contacts, instead of about 200. Only the contacts are promised. Views fell from 470 to 294 in the split.
7. **The backlog of a heal** is spread over up to 36 s instead of 12, as far as half of each document's grace period remains.

8. **Two false signs of congestion are gone.** The reply to a probe waits for a third peer, and counted as latency. And each rare reply renewed the average that one long pause had left.
   Letting every average above 300 ms decay made busy home links seem quicker, and one hold beside household traffic took 70.7 s. Only averages above 2.4 s decay.
9. **The heap's limit follows two periods of allocation,** so a snapshot no longer raises it. The largest peer had 142 and 139 MB, against 149 to 200 in the five earlier runs.
10. **After a heal a client pings a holder before it decodes,** unless a witness lists it. The first 10 s answered 60% of the reads, against 31 to 43% in the earlier runs with changes 1 to 3.

These runs do not separate changes 4, 5 and 7, which act on counts that grow with the archive. Among 100 simulated peers with a change every 0.4 s, change 5 cuts a peer's messages from 11.6 to 5.0 a second.

## After the second run at full scale

With changes 1 to 8 the archive no longer collapsed: 91% of the reads were answered in the storm's first 40 s, 86% from 10 to 40 s after the heal, and 99% then. But snapshots were half of the bytes of all messages,
documents needed 56 s, and the split replaced about 1,000 witnesses. **The gains of the next changes are not measured,** because 20 groups do not show them.

11. **A group that keeps five voters recruits within a minute, in its own slot.** Among 240 peers that gained nothing, and was reverted once: the paced handoffs took the freed time, and the last disk needed 32 s instead of 26. At full scale the documents wait for that time.
12. **A slow learner no longer limits evacuations.** It allowed four uncommitted commands, and in a storm most groups have one.
13. **Repairs after a mass failure begin a minute later** among 1,024 groups, so a split of 70 s replaces nobody. After a real loss of a sixth, about 80 groups have no spare voter.
    At 5% churn an hour, that minute costs 0.3 of them their majority, beside about 17 that lose it at once.

## Rejected

- **A gentler alert,** with twice the gain and half the speed of its start, was worse: 42 s, and a read p99 of 4.6 s instead of 2.4. That storm replaced 35 witnesses in its first 15 s, which no pace covers. It was not tried with change 11.
- Postponing rotation during a storm would free a third of the transfers, but spends the grace period just when it is needed.
- Omitting alerted peers from the samples of leases would spare the larger side of a split its comparisons of views. But with most peers alerted, a few revoked ones would be a majority of their own samples.

## What stands in the way

The best storm answered 99.95% of the reads, but with a p99 of 2.4 s and a two-copy p99 of 5.8 s, and a heal still saturates the cores for 15 s.
The steady state takes 35 to 45% of them, and the storm's work about 65 core-seconds more, so these cores cannot finish it in less than 26 s, and every pace near that queues.
Peers that share a processor cannot give a read priority over another process. A storm's profile has no item above 15%: handshakes, snapshots, objects, and messages take about a tenth each.
In a heal, handshakes take 26%, and a third of them renew leases. A snapshot passes through four buffers of its size, which keeps the largest peer above 128 MB.
