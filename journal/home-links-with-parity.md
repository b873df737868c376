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

The peers that seemed to be missing before the split were counted by the last sample of the warm-up, which is taken as the split begins.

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

## Real runs with both changes

Each ran once and alone, with `--seed 1 --verify 0.01`. There is no run without the changes under the same conditions, so the difference from [the first figures](parity-figures.md) is also the machine's, and that of seven witnesses.

| Flags | Late packets | Result |
|---|---|---|
| `--links mixed --scenario split --epoch 30s --objects 1500` | 0.2% | None late. No spare copy or older transfer remained 36 s after the heal. |
| `--links home --scenario night --epoch 30s --duration 3m --witnesses 7 --objects 2000 --writes 0.5` | 1.2% | None late. In the night: all reads, 97% of the writes within 6 s, and decoded reads 1.83 times as slow. Protected after 132 s. |
| The same with `--objects 4000` and the default writes, a home's full load | 0.5% | None late. 99.6% of the reads, 85% of the writes, and **2.7** times as slow. Protected after **477 s**. |
| `--links home --peers 16 --objects 9600 --duration 60s`, 83% of the goodput | 3.7% | The longest hold was **70.4 s** at a sample, and 74.1 s at its end. **No document was protected** after two epochs. |
| `--links home --peers 16 --duration 60s --household-upload 0.25 --household-download 0.125` | 1.1% | 66.9 s, and **71.0 s** |

The pacing of handoffs is unchanged, so the last two rows are no gain. They have fewer peers than the earlier ones.

## What stands in the way

- **The largest stripe decides when an import is protected.** After 450 s only 8 of 4,000 documents were unprotected: the last of 8 rows of 11.6 MB was still on its encoder. Such rows get what the documents leave of the uplink, and count a sixth in the encoder's load,
  so it keeps receiving documents. Alone on the uplink they need 40 s. Counting them fully until they have left was not tried.
- **A decoded read at full load** moves up to eight times the bytes over uplinks that carry half as much again, since a third of the peers sleep. It waits for the slowest of its sources, each of which confirms through the leader.
  Choosing near or idle sources needs a knowledge of the holders that a client of a large archive lacks, and was not tried.
- **Holds near the capacity.** The simulator has 64 s at 85%, so the rest is real TCP's. [Four attempts](paced-streams.md) have failed, and no further one was made.

## A decodable stripe was never repaired

Seed 541 of `TestParityRescueSeeds` left a stripe with 8 shards in 7 slots: one slot had its member and a parity object. The ledger counts shards and the planner counted slots, so it took the stripe for undecodable. It now counts both.
