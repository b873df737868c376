# Raft hosting, election clocks and latency

## Cutting out multiraft

One type had 68 methods and embedded Raft's storage. The cut was checked by comparing the trace hashes of 200 random and
200 recovery seeds with the parent commit's. They were equal, with the parent given the same three orders within an event:
watermarks first in a tick, reads failed before checks, and leaderships transferred in group order.

## Parallel simulations

The simulator's tests took 160 to 180 s, one at a time. etcd Raft draws its election timeouts from `crypto/rand`, so each test
replaced the global random source, which rules out `t.Parallel`.

| Option | Result |
|---|---|
| A process for each range of seeds | Not built: the core would still depend on a global. |
| `RawNode.TickQuiesced` on followers | Not built: it is deprecated. |
| An election clock in each replica, with `ForgetLeader` to end the lease | Chosen. The same tests and seed counts took 14 s on 32 shared cores. It also lets a peer [defer its campaigns](leader-link.md). |

The new schedules showed that an overwrite preferred the current holder to a suspect peer, and so kept an object in place.

## Latency per peer

One moving average scaled every timeout, so one slow peer stretched them all. `TestSlowRepliesDoNotMultiplyRequests` delays
every reply of a group by 4 s, and allows 2 requests for placement hints per handoff.

| Typical latency, beside an average for each peer | Requests per handoff, seed 0 |
|---|---|
| Median of the last 5 peers | 3.0 |
| Mean of the last 8, without the slowest | 2.4 |
| Also separating a peer's replies for a group from its own | 2.2 |
| Also scaling a group's timeouts by its leader's latency (chosen) | At most 2, in all 5 seeds |

Pings are not samples, because they cost their receiver nothing.
