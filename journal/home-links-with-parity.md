# Home links with parity

## Method

Real runs had four cores of a shared 32-core guest, and a tmpfs. One run of 24 homes needs about two cores, half of them for the emulator. With two at once, 28 to 33% of the packets were late and groups lost their leaders without any fault, so such runs show only counts.

The simulated night has 24 peers, 4 groups, a 30 s epoch and 1,200 lognormal documents. One peer falls asleep in each epoch until eight sleep, and a client overwrites a random document every second, with a timeout of 20 s.

## The administrator lost outbound-only peers for good

After a split, the benchmark's administrator reached 19 of 24 peers, even with the links switched off, while a new `custody peers` reached all. The first guesses, a stale directory and an overridden address, were wrong.
A relay acknowledges the bytes of a splice whose other leg is dead, and only an unanswered `Ping` replaced such a connection. Polls and audits send none. Any call now does.

| `--links mixed --scenario split --objects 50 --duration 65s` | Unreachable during the split | After the heal |
|---|---|---|
| Only a `Ping` | 5 | 5 in all 8 samples of 5 s |
| Any call | 7, and 2 after 35 s | 0 from the second sample on |

The peers that were missing before the split are another matter: the first sample uses the directory of the archive's start, in which new peers have no relay yet.

## One slow source set the pace of a repair

A round of a derivation lasts as long as its slowest source, and a large stripe keeps its sources. A loaded uplink of 5 Mbit/s gives derivations about 50 KB/s, and four in five choices of 8 sources on `mixed` include one.
A stripe of 10 MB then takes 200 s. The encoder now cancels a request that takes twice as long as the median one, if other holders can replace all pending sources.

| Simulated rebuild of 4 MiB; slow holders have 64 KiB/s | One slow holder, 4 seeds | Too few fast holders, 5 seeds |
|---|---|---|
| No limit | 68 s | 67 to 134 s |
| A limit within the first round of several requests | 16 to 19 s | 254 to 353 s |
| The median carries over to later rounds | 8 to 14 s | 139 to 353 s |
| **A slow holder may replace another** | 8 to 14 s | 76 to 81 s, and once 370 s |

The middle rows moved from three slow holders to one that had three shards, and stayed. Now the first choice returns once all have been tried. The 370 s are one request that ran into its timeout of 5 minutes; why it was not replaced is unknown.

In eight simulated nights on mixed uplinks, the writes that took over 6 s fell from 175 to 113 of 2,620, and the refused ones from 56 to 37. One seed accounts for nearly half of each gain. On equal uplinks, two seeds of an earlier variant showed no gain.

## Slow writes in a night wait for a fill

All 55 writes above 6 s in four simulated nights were blocked by E5: with holders asleep, the stripe would not have survived its two fullest holders. Such a write waits until 4 to 8 shards have been read, so its time follows the length of its *stripe*: a document of 475 KB waited for one of 8 MB.
Among 19 holders the two fullest have about six shards, so two sleepers suffice. From 100 peers on they have two. Filling earlier would cost the budget that `LazyMissingCount` saves, and was not tried.
