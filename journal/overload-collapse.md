# Overload at many peers

[start-pacing.md](start-pacing.md) continues this entry, and **supersedes** its conclusion about reads.

All of this was invisible at 100 peers, where every connection is already open. It appeared on ten machines with 2 vCPUs and 120 peers each,
4 million objects and 102 groups. Each figure is one run.

## Bulk load

Ten importers ran 128 transfers each. The load took 225 s (1,780 objects/s a machine), a quarter of the stores timed out and were repeated, and one
healthy witness was replaced after 46 s of silence. First guess: the disk. It wrote 150 to 200 MB/s and the load used 7. The run queue was 150 long,
so it was CPU, spent on work whose caller had already given up.

**Fix:** the bulk writer's window follows transfer time. With half as many peers and objects on the same machines: 4,700 objects/s a machine and no
retry. The two runs differ in peers too, so the gain of the window alone is not isolated. At 100 machines 0.3% of the stores were repeated.

## Everything due at once

Changing the epoch from 10 minutes to 60 s stopped the archive: **0 handoffs/s for 90 s and no group with a leader**, and it did not recover.

1. Holders rescale their deadlines smoothly, but leaders reminded them that almost everything was overdue, which made one wave.
2. Each holder asked all its 25 to 50 groups at once. Each question was a TLS handshake.
3. Replies took longer than the fixed 1.5 s hedge, so each question went to all five witnesses: five times the handshakes.
4. A leader's heartbeats queued behind its handshakes. It lost its election, and every holder then probed all five witnesses again.

Handshakes were 29% of all CPU. A storm or a power failure has the same shape, so removing step 1 alone would only have hidden it.

| Option | Result |
|---|---|
| Cap concurrent dials in the transport | Not built. Paused peers hold the slots for 10 s, and a witness's redial queues behind the holder's. |
| Scale timeouts and concurrency with the latency of *replies* | Built. Dead peers never reply, so a split does not look like congestion. |
| Pace the first contact with a group, four at a time | Built. |
| One computing handshake at a time per direction | Built, so that heartbeats wait for one handshake instead of hundreds. |
| No overdue reminders for an epoch after the setting changes | Built. |

The four went in together, so their separate gains are unknown. From the worst state (all 1,200 peers restarted cold, everything overdue, more due
than the machines can move) the archive now climbed to about 24,000 handoffs/s within two minutes instead of staying at 0. At 12,000 peers the same change
of epoch gave 531,000/s at once. The simulator then found that the first version stretched timeouts past the grace period, and they are now capped at 30 s.

**A wrong guess:** after the fix the machines were still saturated, and I suspected a retry storm. Counting messages by type showed only 900 a second
per machine. The cost was the wake-up itself: about 40 context switches per message, much of it the Go runtime's monitor thread. On 200 quiet peers,
CPU in 15 s was 7.2 s with the defaults, 5.6 s with one processor, 6.0 s with 1 ms of timer slack and 5.0 s with 4 ms.

## What the 100-machine run found

| Fault | Cause | Change |
|---|---|---|
| 100 audit shards could not check 1,427 groups between them, and 10 read-backs were refused meanwhile | Each shard first pinged all 12,000 peers: 1.2 million handshakes | A shard probes only its own peers and groups. The unsharded audit, alone, was complete. |
| One machine's load gave up on 397 objects, and was repeated | One group did not answer it for about 20 s during the load, and had an election. Its leader was probably starved; no log shows the cause. None of the 397 had been acknowledged. | The load retries for 2 minutes instead of three rounds. |
| About 800 more elections in the storm than the 170 transfers of leadership that it needs | Thought to be starvation; mostly the encoding of snapshots | [leader-stalls.md](leader-stalls.md) |

In a 10-machine rehearsal, 16 of 10,316 read-backs timed out while other shards were auditing. The script now runs the two steps in turn on each machine,
with 8 reads in flight instead of 128. That changes the measurement, not the product: a saturated archive refuses reads.

## A cold start at twice the density

Ten machines with 2 vCPUs and 120 peers each, 4 million objects and a 60 s epoch: 66,000 handoffs a second are due, which these machines cannot move. All peers were restarted with everything overdue,
and seconds 60 to 140 were measured. Each row is one run, and includes the rows above it unless it says otherwise. The archive's state differs from run to run.

| Version | Handoffs/s | Failed transfers | Elections |
|---|---|---|---|
| Snapshots in parts ([leader-stalls.md](leader-stalls.md)) | 2,806 | 2,901 | 235 |
| Followers wait longer for a leader whose heartbeats were late | 2,489 | 2,169 | 59 |
| The same with one processor a peer; not kept | 2,176 | 1,880 | 58 |
| Offers on the data connection, and a smoother heap size ([connections.md](connections.md)) | 5,182 | 2,282 | 28 |
| Bounded reminders and advice, a scaled forwarding timeout, and fewer offers with a load limit | 11,376 | 683 | 10 |
| Also refusing a handshake that has queued for 2.5 s; not kept | 8,994 | 838 | 18 |

Fewer elections alone moved nothing. Counting messages by type showed why: **the most frequent request was the leaders' reminder to restarted holders**, 98,575 against 16,594 `PrepareHandoff`.
Each scan sent one to every holder at once, each needed a handshake, and each timeout of a fixed 5 s repeated it. With the queue there were 11,402, and timeouts of all calls fell from 60,029 to 9,657.

The four changes of that row went in together. The one to offers was dropped, because by itself it saved no CPU and worsened the balance ([connections.md](connections.md)).

**A failed measurement.** Nine alternating runs were meant to separate them. Each machine timed its own restarts, and two drifted behind by minutes, so the runs mixed versions and overlapped with restarts.
They gave 325 to 6,091 handoffs a second without the changes and 1,166 to 3,954 with them. They neither confirm nor refute the table.

From the state that those runs left, with a 10-minute epoch, a last cold start drained the backlog in three minutes, at up to 23,000 handoffs a second. In the first two minutes almost no read was answered:
**an archive whose machines are saturated still serves reads badly**, because the operating system gives a leader no more CPU than any of the 59 other peers on its core.
