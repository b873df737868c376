# How liveness spreads

The rate of reports is superseded by [gossip-budgets.md](gossip-budgets.md).

## Problem

A vanished peer stayed eligible for ever. With 40 live peers beside 336 vanished ones, a storm took 118 s instead of 6.6, and a witness repair 127 s instead of 34.
The fair load, the monitors, expiry and `revoke --absent-for` all need a view of every peer. Samples from leaders give none, and would let a leader choose receivers, so they were not built.

## Two designs

Both are in commit `29499aa`: `go test ./internal/core/membership -run CompareDesigns -compare-designs -v`.

- **Reports.** Each peer pings its successor on the ring, and adds a confirmed failure to that peer's record.
- **Ages.** Each peer exchanges one byte for every peer with a neighbour every 10 s. An age above a timeout means absent.

| 2,000 simulated peers, one seed | Reports | Ages, 60 s | Ages, 120 s |
|---|---|---|---|
| Idle bytes per peer and second, with gossip (at 376 peers) | 7 (7) | 409 (84) | 409 (84) |
| With 5% churn an hour | 21 | 407 | 407 |
| Live peers taken for absent when idle, at worst | 0 | 42% | 0 |
| Until vanished peers are known | 26 s | No correct view | 119 s |
| Until the vanishing of 89% is known | 92 s | Over 300 s | 220 s |
| Until a healed 60/40 split is known | 1 s | No correct view | 38 s |
| Bytes per peer in the 3 minutes of that split; of its heal | 0.38 MB; 1.0 MB | 0.07 MB each | 0.07 MB each |

Reports were kept: their cost follows the churn and not the population, and they are four times as fast. They lose in a split, where every record changes twice.
By proportion a heal costs 6 MB a peer at 12,000. That is not measured, and the simulator models neither CPU nor bandwidth here.

## What each rule gains

| Rule | With it | Without it |
|---|---|---|
| A report takes effect after 8 s | At a heal, no peer of a side of 120 sees fewer than 120 eligible | One saw 28: each side has reports about all of the other |
| A peer without a neighbour pings 32 addresses at a time | Returns in 53 s with 1 live contact of 999 | Not within 3 minutes |

Raising revisions during a split, instead of delaying reports, was rejected unbuilt: a large side does not notice a small one that reports it.

## A wrong expectation

Changing the order of random draws was expected to break no test. It exposed two unrelated bugs: a follower could campaign after 2.0 s instead of 2.5,
and a replaced holder's confirmation ended the delay that protects a reader of a hot document.
