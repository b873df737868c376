# The simulator's connections

## Problem

The transport dropped the reply to an offer unless its handler answered at once. No simulated run could find that, because the simulator delivered every reply.
A comparison of the two found these differences:

| The real transport | The simulator before |
|---|---|
| Without a control connection, offers run in turn on a data connection, 32 at most, and open no control connection. | Like any message |
| A reply after 30 s may be dropped. | It arrived. |
| The first message waits for two round trips, in which both processes must run. | No delay |
| A silent dial fails all calls after 10 s, and further ones during a backoff of up to 1 s. | Only timeouts |
| A connection ends after 60 idle seconds, and breaks 6 s into a cut. The replies to its requests are then lost. | It lasted until a crash, also across a change of address. |
| A peer cannot send a request to a client. | It could. |
| Messages beyond 8 MiB for one destination are dropped. | No limit |

## Choice

`simnet` imports the transport's limits, so a mutation of a limit changes both. In every run, the queue is bounded, and a reply that the transport may drop while its caller still waits is a failure.
The other rows apply with `ModelsConnections`, which a second series of random seeds uses. Scripts keep the direct network, because they count round trips and place faults between them.

Not modelled: the limits on connections and inbound handshakes, the processor time of a handshake, and the handshakes of streams and reads.

## What it found

About 450 scripted and random tests ran once with connections.

- Two handlers can reply after 30 s, `ClaimGenerations` on a stalled disk and `PrepareStore`. Their callers had given up by then, so neither is a defect.
- A client that has been cut off together with revoked witnesses believes them for up to a second after the cut has ended, because its dials to all other peers are still in their backoff. That extends the known issue about such a client.
- The other failures that we traced were scripts whose setup depends on the order of two messages.
