# Two runs on 100 machines

The second run checked the fixes that followed the [run on 1,000 machines](thousand-machines.md). Both had 12,000 peers on 400 vCPUs, and each is one run.
[docs/performance.md](../docs/performance.md) has the second in full.

| | `5b5dd76` | `1195ceb` | Probable cause of the change |
|---|---|---|---|
| CPU per peer, steady | 0.42% | 0.34% | Fewer handshakes and collections ([connections.md](connections.md)) |
| Resident memory per peer, steady | 39.6 MB | 40.9 MB | Not found; see below |
| Handoffs/s with a 60 s epoch, of 666,667 | 531,000, with 496 elections | All, with none | The same, and [overload-collapse.md](overload-collapse.md) |
| Elections in the storm | 955 | 192 | [leader-stalls.md](leader-stalls.md) |
| Last evacuation | 40 s | 36 s | The same. The machines are still saturated. |
| Most connections of a peer without a seat | 488 | 165 | Eviction above 160 |
| Sharded audit | 1,427 groups unchecked | Complete, twice | [audit.md](audit.md) |

The phases differ: the first run had the 60 s epoch before the storm, measured it from the moment of the change, and began its split during a second alert.

**Memory now misses its target by 2%.** The suspect was the heap's moving average. Restarting peers without a seat on four builds, inside the running archive, gave 11.7 MB of anonymous memory
with the average, 11.4 MB without it, and 11.5 and 11.6 MB with two dead bands. That is too little, and freshly started peers are a poor sample. At the end of the run, one machine's peers without a seat had 14.5 MB,
and its witnesses 39.6 MB, beside 17 MB of shared file pages each. The next saving is therefore in the ledger: a record with its name and index entry has three allocations.

**Found and left:** 12 read-backs were refused while other shards were auditing, because 100 shards list 40 million records in 45 s and saturate the leaders. `alert` printed a line for each of
at least 150 peers that did not confirm the order, although nearly every peer had begun to evacuate within seconds; some may have been switched off first.

## An earlier estimate of growth, on one machine

It suggested a growth of 1.3 times, but measured only the first minute after a load. The side-by-side run gave 1.17.

One AMD EPYC with 32 vCPUs and 125 GiB, at commit `f4aa272`. Each peer has the full-scale load: 3,333 objects of 4 KiB and a 10-minute epoch, with groups, reads and
overwrites in proportion. No run lost, duplicated or misread an object, or had an election, and every read was answered. For 1,200 peers:

    custody bench --peers 1200 --groups 102 --objects 3999600 --epoch 10m --reads 300 --writes 3 --warmup 15s --duration 40s --verify 0.001

| Peers, groups | 300, 26 | 1,200, 102 | 2,400, 205 |
|---|---|---|---|
| Runs | 3: median (range) | 2: both | **1** |
| Committed handoffs/s; due | 1,710 (1,610–1,940); 1,666 | 6,880 and 6,900; 6,666 | 13,500; 13,332 |
| CPU per peer, share of a core | 0.20% (0.19–0.21) | 0.22% and 0.20% | 0.26% |
| Resident MB per peer, mean | 35.6 (34.9–39.2) | 32.6 and 33.0 | 33.3 |
| Resident MB, largest peer | 103 (98–104) | 82 and 79 | 92 |
| Connections per peer, mean | 51 (50–53) | 36 and 42 | 36 |
| Most connections of a peer without a seat | 58 (53–63) | 110 and **209** | 93 |
| Read p99, ms | 5.4 (5.4–6.4) | 10.3 and 6.4 | 29 |
| Seconds to create and start the archive, until every group has a majority | 3.1 (3.1–3.2) | 8.3 and 9.5 | 16.4 |
| Bulk load, objects/s | 103,000 (100,000–135,000) | 66,900 and 88,800 | 80,600 |

With eight times the peers, mean memory and connections per peer do not grow, and CPU per peer grows 1.3 times. The targets for a peer are 0.5% of a core, 40 MB in the mean,
and 200 connections without a seat, which one run **missed**. The 40 s lie early in the first epoch, so they are not the steady state: the fullest peer
still has 1.7 to 2.2 times the mean, and no tenure has reached an epoch.
