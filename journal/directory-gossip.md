# Directory and gossip

The pushing of every change is superseded by [gossip-budgets.md](gossip-budgets.md).

## Problem

Every peer and client needs the addresses of 12,000 peers, the routes of 1,024 groups and the administrator's orders, with no
master. A whole peer has 0.5% of a core and 40 MB, and a wake-up costs about 0.2 ms, so messages matter more than bytes. Churn
produces about one change every 3 s. An alert must reach everyone in seconds, and a long split must heal unaided.

## Table

Records are a slice in arrival order. The only index is 256 buckets of `int32`, by the high byte of the peer ID and sorted within
each. That one structure is the lookup index, the ring for `GetMonitors`, and the unit of anti-entropy. A bucket's digest is the
XOR of its entries' digests, so a change costs two hashes.

| 12,000 peers, 1,024 routes (`go test -bench . ./internal/core/directory`, shared 32-core EPYC, one run) | |
|---|---|
| Heap | 1.74 MB |
| File | 705 KB |
| Load from the file | 15 ms |
| `IsEligible` of a random peer | 171 ns |

Orders must take effect in serial order but arrive in any order. Replaying all of them after a late one was rejected without being
built: the fold is expressible as last-writer-wins registers (settings, the alert of one peer, the alert of one domain) and
grow-only sets (drained, revoked). A peer is alerted if the newer of its own and its domain's register says so, which also covers
peers that are learned later. Only an order for a domain visits every record, to recount the eligible peers.

Two different records with one revision (a rolled-back disk), or two routes at one position, are ordered by digest. Without that,
digests would differ forever and every exchange would transfer the bucket again.

## Overlay

Each peer keeps 3 neighbours and subscribes to their pushes. Changes are batched for 1 s, or 50 ms for orders and for changes of
state or address, also at relays. Every 10 s it compares digests with one neighbour. Sometimes it also probes a random peer, dead
or alive, which replaces a neighbour if it answers.

Each variant below is one edit to the shipped code, measured by `TestGossipAmong2000Peers` (2,000 simulated peers, one-way latency
up to 150 ms, one seed). Idle traffic is 0.23 messages per peer and second in all of them.

| Variant | Route reaches all | Order reaches all | New address reaches all | Messages per peer and second, one change every 3 s |
|---|---|---|---|---|
| **Shipped: 3 neighbours** | 6.2 s | 0.7 s | 0.9 s | 1.48 |
| 2 neighbours | 7.5 s | 0.8 s | 1.3 s | 1.17 |
| 5 neighbours | 5.0 s | 0.5 s | 0.6 s | 2.09 |
| Push also to links that already sent the entry | 6.2 s | 0.7 s | 0.9 s | 2.30 |
| No subscribers (push only to chosen neighbours) | over 12 s | not run | not run | not run |

Two neighbours would be 21% cheaper. Three were kept because a storm switches off a sixth of the peers at once; that choice is
reasoned, not measured. At 0.2 ms per message, 1.48 messages a second are 0.03% of a core.

A 10-minute 60/40 split heals in 2.6 s at 12 peers and 5.6 s at 200. Small archives probe in every round; with the large-archive
rate of one round in six, 12 peers took 5.6 s. With 80% of 200 peers crashed and 10% loss, a danger report took 46 s.

## Limits

Entries are never removed, because a removal would need tombstones and those are the entries. Departed peers therefore stay, at
about 130 bytes each, up to 262,144 records, and so do superseded orders. A peer that vanished without leaving still counts as
eligible. If every peer changes its address at once, none can find another.

## Review

By models that wrote none of the code, before wire version 2.

- Left at that time: `settings set` replaces both settings. A second machine that has not yet heard of a change can undo it; one machine is protected by its cache.
