# Paced streams replace the delay-based controller

## Problem

The [delay-based controller](bandwidth-scheduler.md) took a stall or a busy processor for a slow link, and its estimate capped the traffic that would have corrected it.
After an outage a peer stayed at a few kB/s. With 12,000 peers on an unlimited network the median estimate was 8 Mbit/s.
An import gave unmeasured peers the largest share, and holds reached 209 s at a 60 s epoch.

## Choice

- Each stream has a low constant rate, deadlines set their number, and a receiver declines what its downlink cannot carry.
- Only a measurement with padding lowers the estimate. It counts only if `TCP_INFO` shows unsent bytes, packets in flight and an open receive window.
  At a load average of 180, all 100 local peers found their link unlimited, with one measurement each.
- Padding is a field of `StreamHeader`, so an older peer refuses it as an empty transfer.

The first prototype measured by handing off early, without a limit, for 7 s. That needs documents first, so it cannot precede an import.
It also took slow streams for measurements, and drifted 37% low.

## Roofline

| Of 20 Mbit/s | Mbit/s |
|---|---|
| TCP payload, 1,448 of 1,514 bytes: the goodput | 19.13 |
| Acknowledgements of 17.8 Mbit/s of incoming handoffs, 66 bytes for one or two packets | −0.4 to −0.8 |
| Reads, 0.25 a second of 200 KB | −0.4 |
| TLS, labels, handshakes and Raft: 1% | −0.2 |
| Left for rotation | 17.7 to 18.1, or 93 to 95% of the goodput |

## Each change's gain

Longest hold duration in seconds, in the simulator with 18 peers and a 60 s epoch, over five seeds unless stated.

| Change | Case | Before | After |
|---|---|---|---|
| The rewrite of the prototype, with measurement before placement | A sixth of the peers have 4 Mbit/s, the rest 200 | Up to 235 | 59 to 61 |
| Late streams keep a limit, and searches count as idle time | 85% load | 75 to 90 | 66 to 71 |
| Their limit grows with their lateness; the estimate is a peak rate | 85% load | 66 to 71 | 63 to 65 |
| An evacuation's flows get at most 1.5 times the mean; a margin after slow handoffs | Storm on mixed links | 64 to 75 | 61 to 64 |
| A large store prefers an uplink that is under half used, and counts at once | The first row, from the import on | 75 to 98 | 60 to 70 |
| The least loaded peer may decline again, because concurrent searches all choose it | Mixed links at 85%, from the import on | 62 to 96 | 63 to 66 |
| A margin of at least 2 s, for 4% more handoffs at this epoch | Household traffic begins, 20 seeds | Up to 71 | Up to 68 |

A search that goes on while a document is too large for every peer, and a reserve of a third of the storage, each ended holds past the grace period.
With a reserve of a quarter, stores still filled 85%, because rotation keeps emptying some peer.

## On the packet network

Three runs of `EPOCH_COUNT=1 scripts/bench-home-links.sh` at `f287b6c`, with seeds 41 to 43, all nine scenarios at once on 32 otherwise idle cores.
That delivered 0.4 to 15% of the packets late, which lengthens the tails. Holds are sampled from the end of the import on.
These runs precede the 2 s margin and the shorter burst of a popular document.

| Scenario | Longest hold, s | Read p99 over a plain GET | Two-copy p99, ms | Evacuation's excess, s |
|---|---|---|---|---|
| `home` | 59 to 62 | 1.7 to 2.1 | 605 to 784 | |
| `symmetric` | 61 to 63 | 1.4 to 1.8 | 509 to 632 | |
| `mixed` | 64 to 67 | 1.6 to 2.3 | 784 to 1,062 | |
| `storm` | 65 to 66 | 1.3 to 2.4 | 784 to 933 | −1.2 to 3.4 |
| `mixed-storm` | 63 to 71 | 1.0 to 3.5 | 1,263 to 1,319 | 0.8, 5.8 |
| `hot` | 67 to 80 | 1.5 to 2.5 | 784 to 1,263 | |
| `hot-storm` | 66 to 75 | 1.7 to 3.1 | 1,062 to 1,711 | 0.2 to 7.7 |
| `household` | 75 to 80 | 1.6 to 11.3 | 2,219 to 2,317 | |
| `full`, at 85 to 88% of the goodput | 81 to 85 | 4.4 to 19.0 | 1,439 to 1,948 | |

One run of `mixed-storm` reported no evacuation time and one violation, whose text we did not keep. Its import took 151 s, so our limit of 250 s probably ended it.
On `home` a peer used 3.0 to 3.5% of a core and 33 MB. The holds of `full` peak about an epoch after the import, and had fallen to 68 to 77 s at the end.

With those two changes and six scenarios at once, at `1236323`, holds were 59 s on `home`, 58 to 61 on `mixed`, 60 to 62 in `storm`, 60 to 64 in `hot`, 72 to 78 in `household` and 68 to 93 in `full`.
`84893f1` had 67 to 73, no result, 65 to 82, 69 to 87, 77 to 101 and 83 to 107 in alternating runs. One further run of `hot`, with seed 41 on a shared machine, still had 78 s.

Each variant below ran once, just before the run of `f287b6c` with the same seed.

| Variant | Result, against that run |
|---|---|
| A new connection for every handoff | Holds of 66 s on `home` against 61, and **82 s** on `symmetric` against 61 |
| Receivers admit any number of streams | On `symmetric` a hold of 70 s against 62, and a two-copy p99 of 1,439 ms against 632 |
| No balance between an evacuation's flows, and no margin | Holds of 70 s in `storm` against 65, 104 s in `hot-storm` against 75, and 90 s in `household` against 79; more packets were late |

On loopback with 100 peers, in one run each, 340,000 objects at a 5 s epoch had a two-copy p99 of 23 ms, and 1,000,000 at 4 s reached 266,700 handoffs a second.
Both ran 7% more handoffs than were due.

## What failed

| Attempt | Result |
|---|---|
| No limit for a stream that is 2 s late | At 85% load every queue filled, offers slowed down, and the links carried 65%. |
| No limit at all in an evacuation | One flow starved beside the others, and its 2 MB took 19 s. |
| Cancelling a stream that is far below the unused uplink | Beside a household upload one flow never gets that much. A 7.6 MB document was held for 170 s. |
| No pacing of a large document on an unlimited link | The link had slowed down since, and 256 MiB left 6 minutes late. |
| Taking any inconclusive measurement for an unlimited link | On 72 machines a 20 Mbit/s peer did so, took 1.8 times its share, and held a document for 742 s. We suspect that with 60 kB packets `TCP_INFO` seldom showed two in flight. Now any packet in flight counts on a path of 10 ms or more, an inconclusive result is none, and streams that wait for the network drop the estimate. |
| Restarting the backoff of measurements at each change | A 100 Mbit/s peer with 0.1% loss measured about every 15 s. |

## A second attempt at full and shared links

A log of each transfer in `full` showed estimates of 2.25 to 2.6 MB/s against a goodput of 2.39, and late peers with 7 to 14 streams, of which some got under 100 kB/s.
Beside a household upload, single flows got 40 to 100 kB/s and took 12 to 20 s for a batch. None of these changes met the target, so none was kept.
Each ran beside its base on an idle machine, with 0.4 to 9% of the packets late.

| Change | Longest hold, s: base | With it | Other effects |
|---|---|---|---|
| The margin after a slow handoff fades six times more slowly | `household` 80, 79 | 74, 93 | |
| That, and a slow stream is cancelled from its deadline on, not 30 s later | `household` 70, 74; `full` 83 | 87, 83; 77 | 3 or 4 failed transfers in `household`, not 0 or 1. The simulator's mixed links at 85% reached 84 s. |
| Both, and at most 6 batches at 88% of the estimate, with a third of the catch-up gain | `full` 83 | 89 | Read p50 1.09 times a plain GET instead of 1.68, and p99 2.95 instead of 3.83 |
| The second row, and start times count on at most 75% of the uplink | Simulator only | 71 on mixed links at 85% | |

One change was kept. A paced stream counted as sent while the kernel still held its last bytes. With a wait for them, the two-copy p99 on `home` was 392 and 428 ms in two runs, and 428 to 719 in the three final ones,
against 509 to 751 before. That only tightens the measured bound; the real window is unchanged.

## Against release 0.1.0

docs/performance.md has three alternating runs. The current benchmark cannot drive `ebe09b5`, which has wire version 1, and that commit's own has no emulated homes.
`scripts/build-baseline.sh` combines its product with the first benchmark that has them. That benchmark ends about 2.5 minutes after its start, so holds near 128 s are lower bounds.

## Limits

- The estimate recovers within 15 s from a brief slowdown. After a long one the next measurement can be 2 minutes away, or an hour after about 10 minutes. Late handoffs raise it meanwhile.
- Outside Linux a blocked write counts as a limit of the network, so a busy receiver can lower an estimate.
- A client still has two limits on reads: one for its processor, and one for each holder.
