# The first comparison of views

Each command starts with one, and two faults made it the largest cost of `get` and `ls`.

## A second comparison in each one-off `get`

The reply to `Locate` arrived before any lease was confirmed, and so needed a comparison that began after its request: a second one. `get` took 11.6 round trips.

| Option | Judgement |
|---|---|
| Use any hint at once | The answer stays right, because `AcceptLocation` judges the holder's reply. But a revoked contact that is cut off could direct the client to a seized holder, which would learn its address and an object ID. |
| **Use it once three views, its source's among them, say that they are connected** | Chosen. Those views arrive with the hint. A connected peer knows of revocations, and sends no address of a revoked holder. Only the check for a paused virtual machine is skipped, and only for the hint. |
| Keep routes in the client's cache | A seized cache would show what the client has read. |

Every other response now waits for the running comparison, and is then judged by the unchanged rule. So does a holder's reply.

With `custody bench --links home --round-trip 100ms --sizes 4k --objects 2000 --reads 10 --writes 1`, three runs among 24 homes took 7.2, 7.5 and 7.8 round trips, and three among 16 homes 6.6, 7.5 and 7.5.
**The target of 6.5 is missed.** A trace shows two cases: 6.3 to 6.5 if one of the three contacts that get the `Locate` is a witness of the group, and 7.3 if they must pass it on.
That is the floor of this design: three round trips to a contact, one to a witness, and three to the holder. In a large archive the contact also needs a handshake with the witness.

| Further option | Judgement |
|---|---|
| Send the `Locate` to all five contacts | Would move the median among 24 homes to the first case. It tells two more peers the object ID, and gains nothing in a large archive. |
| Put the object ID into the ClientHello | Saves that round trip, but an observer with any member's certificate could read it. |

## Hedges on a slow link

At 256 kbit/s five handshakes take 0.6 s, and no latency is known before the first reply. The poll doubled every 250 ms, and each doubling delayed the views: 10 to 37 handshakes.
The first comparison now postpones a hedge while at least 1 kB has arrived since the last tick, for at most 3 s. It then made 5 handshakes in each of four runs. [gatherers.md](gatherers.md) has the gain.
