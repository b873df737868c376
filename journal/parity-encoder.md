# The encoder: reading sources, writing outputs, and the cost of a bulk load

## Problem

One derivation may have 128 stripes of 4 KiB with their shards on many holders, or one stripe of 256 MiB. Its sources keep rotating, and serve it with what
their links have left. The encoder needs bounded memory and connections for both shapes, and the simulator must run the same retries as a peer.

## Reading: rounds of ranges, not one stream for each holder

| | One open stream for each holder | Rounds of up to 1 MiB of each shard (chosen) |
|---|---|---|
| Connections | One for each holder of the transfer, and a further one for each two shards of a stripe on one holder | At most 16 |
| A holder whose first column is in the last stripe | Waits in a write until its stall timeout | Is asked when its window is due |
| A source that moves. 256 MiB need 18 minutes at the tenth of a 20 Mbit/s uplink that reads always keep. | Needs a second path to resume | The next range is redirected |
| Retries | In the I/O code, and again in the simulator | In the core |
| Cost | One confirmation for each holder | One for each holder and round, and 8 MiB of sources in memory |

Only the second was built; the table is reasoning. A document of 256 MiB, whose stripe has 11 parity objects, was protected 36 s after its store on four cores,
and the largest of 16 peers then had used 58 MB, against 31 MB without parity.

- **Parity is the preferred source**, so the members are decoded and compared with their digests. With members first, a fill of the slots of three deleted members
  spread a planted wrong row to three new ones, undetected. For the same reason only a rebuild tries other rows after a wrong result: its document's digest checks them.
- **The first version had no limit on a request**, on the guess that the stall timeout was enough. A simulated source with a few kB/s kept a transfer pending for minutes. A request now ends after 5 minutes, and keeps what has arrived.
- **Derivations are not admitted as reads.** A holder whose readers use its whole read rate would never be a source. They have their own slots, and share one turn of the read pacer, with a burst of 1 s instead of 30 s.
- A simulated test that a source evacuates as fast as an idle peer also passed without any pacing (10.5 s against 9.8 s), so it was dropped. `read_pacer_test.go` tests the real pacer instead.

## Writing: one run of pages for each slot

The outputs of a stripe arrive side by side, and the blob store wrote one object at a time. Buffering a stripe's outputs fails at 256 MiB. A write at each object's final offset
needs 1,024 unaligned writes and read-backs for small ones. So each slot gets a page-aligned run, written by the code that writes an ordinary batch. A stripe that starts again rewinds its runs,
with new keys. The objects of one class are then adjacent, as their handoff reads them.

## A bulk load until it is protected

20 peers, 8 groups of 5 witnesses, a 10-minute epoch with rotation paused; the client and all peers on four cores. Other work loaded the machine, so times vary by a third;
the CPU seconds of the peers are steadier. Three alternating runs:

| | Acknowledged, parity off | Acknowledged, on | Protected | Peers' CPU: off; on, both phases |
|---|---|---|---|---|
| 100,000 of 4 KiB | 6.7, 8.1 and 77.5 s (a stall of the machine) | 8.0, 10.2, 9.1 s | 21.9, 23.5, 22.8 s | 14 to 20 s; 59 to 60 s |
| 2,000 of 200 KB | 3.4, 3.2, 2.2 s | 8.6, 3.8, 3.5 s | 11.5, 8.8, 7.2 s | 2.8 to 3.6 s; 19 to 24 s |

Protection takes about 3 times as long as a load without parity. That is near the floor for large documents: each byte crosses the network three times instead of once,
is written three times, and is hashed four times on peers. The profile is flat. At 4 KiB, applying entries on five replicas has 19%, computing 8%, and serving columns 8%.

| Change | Gain by itself |
|---|---|
| Full stripes also wait while stores end less than 1 s apart, for at most half an epoch | Acknowledged after 8 to 10 s instead of 17.7 s at 4 KiB. Protected after 22 to 23 s instead of 19.7 s. |
| The `Deriver` keeps its blocks, hashes and matrices | A stripe of 4 KiB: 175 → 105 µs, 234 → 40 allocations, 98 → 11 kB, if its slots recur. No change at 200 KB, where SHA-256 dominates. |
| The labels of one class are adjacent | Wipes: 7.2 → 4.6% of the CPU of the second phase. Each class's wipe had rewritten the labels of all others. |

What remains:

- A load is still acknowledged later with parity, by about a quarter. The client's batches no longer mix classes: at 200 KB the peers sent 396 `Commit` messages instead of 31.
- The buffers of sources are allocated for each round. The largest peer reaches 110 to 240 MB during such a load, against 33 to 70 MB, because the heap may grow by what was recently allocated.
