# Pacing the starts of handoffs

## Problem

With the floods of gossip gone, a storm or an overload still made reads time out. `/proc/stat` showed 100 to 190 runnable threads on 4 vCPUs.
The kernel shares the CPU evenly, so a leader or a reader that needs 6% of a core got 2%. Timeouts and concurrency already followed the latency,
but their floor is one handoff for each peer, which is 120 on a machine.

## Options

Each row is **one run** on 10 machines with 4 vCPUs and 120 peers each, 4 million objects and 300 reads a second. The storm alerts 200 peers.
The overload has 200,000 handoffs a second due in the first row, and 267,000 in the others. Its figures cover the last 30 of 60 s.

| Version | Overload: handoffs/s | Reads answered | Failed transfers | Elections | Storm: last disk | Reads refused |
|---|---|---|---|---|---|---|
| No pacing | 125,000 | 24.5% | 828 | 8 | 15.0 s | 172 |
| Paced by the lateness of the peer's own timers | 132,000 | 71.7% | 135 | 0 | 14.0 s | 11 |
| **Paced by the latency of replies**, and later hedges | 142,000 | 100% | 43 | 0 | 12.2 s | 0 |

The rows are not isolated. The second also has the cheaper standing check. The third also delays each hedge of a read that needs a handshake.
In the first 30 s of its overload, 84 to 97% of the reads were answered, because the change of epoch starts every peer at once.

**A wrong guess.** We expected timer lateness to measure saturation, as in Lifeguard. With 155 runnable threads it hardly paced anything.
The probable reason is that Linux's scheduler runs a process that has slept first, and delays only those that keep computing. That variant was not committed.
The latency of replies includes the leader's and the receiver's queues, and already existed, so the chosen design adds no estimator.

## Bounds of the delay

The pause is in proportion to the handoff's share of the holder's load, so the pauses of a whole load add up to at most 2 minutes, a fifth of the epoch.
That needs replies of 850 ms. A holder whose whole load is overdue misses the grace period of 60 s if they take over 450 ms.
A home with 3,333 documents needs 267 s of its uplink anyway. An evacuation is spread over at most 10 s, or 25 s under an alert.
The first limits, 45 s and 10 s, still let 12,000 peers start more than 100 machines could complete.
An evacuation is spread over at least 3 s, because all 13 batches of a peer otherwise started before the first slow reply.

## Slow machines

On 100 machines with a 50 s epoch, three of them had 136 to 157 runnable threads while the median machine was a third idle. Senders pace by a mean, so they did not protect those three.
An offer now carries the sender's latency, and a receiver whose own is above 300 ms and three times as high counts as behind. Where all are slow, nobody declines, so the rule
causes no further handshakes in a general overload. Its gain was not measured by itself; [twelve-thousand-peers.md](twelve-thousand-peers.md) has the runs before and after.

## A steeper gain for rotation

One run on 25 machines, with 455,000 handoffs a second due, switched both constants every 45 s, so all variants had the same machines. The figures omit the first 15 s of each phase.

| Gain | Ratio at which a receiver declines | Handoffs/s | Reads answered | Failed transfers in 10 s | Elections |
|---|---|---|---|---|---|
| 150 | 3 | 289,000 | 99.3% | 141 | 2 |
| 150 | 1.7 | 283,000 | 99.7% | 112 | 0 |
| 300 | 3 | 320,000 | 100% | 25 | 0 |
| 300 | 1.7 | 322,000 | 100% | 36 | 0 |

Starting less completed more. The ratio made no difference, and stays. Rotation now has a gain of 400 up to a period of 50 s. Beyond that the old gain applies, or replies
of 200 ms on a distant path would make a whole overdue load late.

Logs at full scale also showed who began the elections of an overload: mostly the leader, which read its followers' responses late and stepped down by Raft's CheckQuorum.
Its followers then waited up to 15 s for what they took for a slow leader. A leader now discounts its own slowdown.
