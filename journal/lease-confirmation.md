# Confirming a lease without feedback

## Problem

A contact held back its view until a new check had confirmed its lease, or for at most 0.5 s. An independent reader showed two faults in the simulator.
Revoked peers answered at once and started the client's grace period, so informed ones could miss it, and a read was stale.
And a late confirmation counted as "not connected", so the client asked more contacts, each of which ran a check, and then compared views for every request.

## Options

| Option | Result |
|---|---|
| Add the confirmation's timeout to the grace period | Not built. It slows every cut-off client, and leaves the feedback. |
| No confirmation: always ask every contact | Not built. A new client would wait 1.5 s for any dead contact, and keep 24 connections. |
| **Answer at once, and confirm in a second call** | Chosen. A first comparison takes one more round trip. |

A client has at most five confirmations in flight, so slow ones prevent new ones. It asks further contacts only if confirmations fail or a request waits.
It is isolated only if no confirmation that it requested in the last 20 s has succeeded, however late. A peer starts one check a second for all clients, after a burst of ten.
It waits for the late replies of a slow sample before it repeats a check, and delays its hedge by the last duration.

With 100 peers and one reader, and only checks between peers delayed (one seed):

| One-way delay | `GetView` calls a minute, and median read, before | After |
|---|---|---|
| 0 | 1,259; 43 ms | 1,203; 51 ms |
| 300 ms | 2,496; 43 ms | 1,203; 51 ms |
| 600 ms | 33,576; 8.1 s | 1,148; 51 ms |

`84893f1` made 4,286 calls and took 51 ms at each delay. On the larger side of a split, a new client's read takes 0.35 to 0.57 s (medians of 8 seeds).
It took 0.47 to 0.67 s before, and 0.18 to 0.63 s at `84893f1`. Of 17 revoked witnesses, the last withdraws 11 to 21 s after a heal, against 10 to 15 s before.
`spec/standing.pml` has the argument.

## What went wrong

- The replies to confirmations entered the client's latency estimate, and stretched its other timeouts. Two latency tests failed in 14 and 32 of 60 seeds, and in none without those samples.
- With the hedge capped at 2 to 4 s, a delay of 2 s still caused 1.9 times the messages.
