# One scheduler for a home link

Superseded by [paced streams](paced-streams.md).

## Problem

On 72 machines with 20 Mbit/s links, where rotation needed under half of each, reads took 5.5 s at p99, two copies existed for 4.2 s,
and 334 transfers failed in 280 s. Batches of up to 16 MiB left three at a time at line rate, so the router's 250 ms queue was full whenever a peer sent.

**Why transfers failed.** We logged every cause in `ebe09b5`, and ran it on 24 emulated homes with 20 Mbit/s each way, loss and BBR. All 15 failures
were the sender's own cancellation of a "slow receiver", and every receiver had the same link. The rule compared a stream with an estimate that followed higher rates at once and
lower ones slowly, and it could not see that the sender's own link was full. We have no such log of the 72 machines.

## Roofline

| Of 20 Mbit/s | Mbit/s |
|---|---|
| TCP payload | 19.13 |
| Acknowledgements of 16 Mbit/s of incoming handoffs | −0.4 to −0.7 |
| Reads, 0.25 a second of 200 KB | −0.4 |
| TLS, labels, handshakes, Raft and probes: 0.8%, measured with `--reads 0 --writes 0` | −0.15 |
| Left for rotation | 17.9 to 18.2, or 94% of the goodput |

A busy link sends first in, first out, so its hold duration is its bytes divided by its rate. At a mean of 85% the fullest peer may therefore
hold 1.1 times the mean, or 1.29 if 10 s past a 60 s epoch are allowed. From there on the limit is placement.

## Designs

`d6890e8` has each as a link-time switch, and `scripts/compare-pacing.sh` to run them. These runs had 24 homes and a 24 s epoch. Eleven ran at once on 32 cores,
which delivered 2 to 37% of the packets late, and the faults below were not yet fixed, so compare rows only. Cells have two runs; a third timed out in every variant on a starved host.

| Pace | Read p99 over a plain GET | Two-copy p99, ms | Rotation, % of goodput; 45 is due | The same, with household uploads and downloads |
|---|---|---|---|---|
| None | 3.2, 3.7 | 2,755, 3,005 | 46, 44 | Not run |
| 1.2 times what the deadlines need | 1.6, 2.6 | 555, 509 | 41, 42 | 41, 42 |
| By delay alone | 1.5, 2.1 | 555, 555 | 38, 33 | **25, 23** |
| By delay, with the deadlines as a floor | 2.3, 2.3 | 1,319, 689 | 43, 45 | 43, 44 |
| The same, with batches of 0.5 s instead of 2 s | 1.4, 2.1 | 751, 555 | 45, 44 | Not run |
| By delay with a floor, and steadily below the measured uplink | 1.7, 1.8 | 509, 579 | 43, 45 | 41, 42 |

We chose the last, with batches of 1 s. The pace by deadlines had the shortest hold durations on an idle link (32 s against 38 to 41), but it needs the measurement
all the same, for batch sizes, start times and placement. Batches of 0.5 s cost 13 to 20% more CPU than those of 2 s.

The probe is a message, not `TCP_INFO`. It works on every system and in the simulator, tells the uplink's queue from the downlink's, and tells the local queue from a receiver's.

## What failed

| Attempt | Result |
|---|---|
| Applying the floor only after 2 s of queue that yielding does not drain | Beside an upload that began earlier, the base delay includes its queue. The simulated peer yielded down to a tenth of its link: hold duration 266 s. |
| A floor below the estimate, with trials at 1.3 times it (`440100b`) | A paced flow loses packets and never regains its share, and the estimate follows it down: 205 s. |
| An unconditional floor | 70 to 72 s there. But a peer that is behind fills its own queue, and new streams starve behind old ones. The floor now exceeds the peak only if the mean load needs that or a copy is late, and until TCP has confirmed the peak. |
| Measuring while the pace yields | Scheduling noise lowered estimates from 2.3 to 1.3 MB/s. Only windows near the estimate, or in which the pace was not reached, count now. |
| A base delay that only falls | A route that grew by 87 ms passed for a queue, and the estimate stayed at 43% of the link. A lasting delay of both directions now moves the base. |
| Keeping the highest rate of short streams | After a fast link the first handoffs started too late. That bound now halves every 2 s: 66 to 72 s became 61 to 65 s in the simulator. |
| Letting the delay limit grow under the steady rate | Each new measurement began at up to four times the link. Two-copy p99 was 1,378 ms; with the fix and 1 s batches it is 487. |
| Not counting sent bytes against new handoffs | On loopback each peer queued 16 batches behind saturated disks, and 250,000 handoffs/s collapsed to 50,000. |

A fast link needs no search: nothing is paced until the link has been the limit for 1.5 s or has shown a queue.

## Result

One run each of `custody bench --links home --seed 1` at `0391183`, on a shared machine. [home-network.md](home-network.md) has the runs of `ebe09b5`.

| Figure | `ebe09b5` | Now |
|---|---|---|
| Longest hold duration at a sample, s | 77 to 99 | 62.1 |
| Read over a plain GET, p50 and p99; the former also gained from fewer round trips | 1.6 to 1.7; 3.1 to 3.4 | 1.00; 1.35 |
| Two-copy p99, ms | 2,030 to 2,530 | 487 |
| Failed transfers | 1 to 4 | 0 |

The cost is that batches leave early, or are merged early: 153 handoffs a second where 133 were due.

A single flow with a small window can still take 20 s for its batch. In the simulator that, or a receiver that enters danger, gives hold durations of 71 to 76 s
beside household uploads, and of 61 to 74 s in a storm.

Further single runs, before placement followed the measured uplinks:

| Further options | Result | Late packets |
|---|---|---|
| `--scenario storm` | The four peers took 31.4, 27.2, 37.7 and 33.4 s, against 29.9, 24.8, 36.8 and 28.5 s of bytes ÷ goodput. Hold duration 70.5 s; two-copy p99 3.4 s. | 3.9% |
| `--peers 12 --witnesses 3 --household-upload 0.25 --household-download 0.17` | Hold duration 89 s. | 5.6% |
| `--peers 12 --witnesses 3 --objects 7600`, with 2 s batches | 84.2% of goodput, but the fullest peer had 1.32 times the mean, and a hold duration of 83 s. | 0 |

## A starved stream beside new ones

Two simulator tests failed on their first seed, with holds of 70.2 and 72.0 s at a 60 s epoch. The rules that had changed were not the cause: without them, another of 12 seeds reached 70 s.
In both, one due stream had a quarter of its share for 10 s, while the peer kept starting new ones on its full uplink. No stream now starts beyond the third while one is starved like that.

| Longest hold in seconds, the two worst of 12 seeds | Before | After |
|---|---|---|
| Storm | 72, 66 | 68, 61 |
| Household traffic | 70, 63 | 69, 62 |

The gain beside household traffic is small, and that tail remains: a flow that has lost packets recovers slowly, however few run beside it.
