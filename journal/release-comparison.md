# Against release 0.1.0

Release 0.1.0 (`ebe09b5`) was tuned on loopback and in a data centre. This entry records what the work for home links gained, and what it cost.
[docs/performance.md](../docs/performance.md) has the methods.

## Three regions

One run each of 1,440 peers on 120 machines. They did not alternate, and ran on different machines.

| | `ebe09b5` | `e14e08d` |
|---|---|---|
| Steady read p50, p99 | 196 ms, 719 ms | 139 ms, 605 ms |
| Read p99 in the storm | 1.2 s | **3.3 s** |
| Read p99 in the 30 s after the heal | 6.6 s | 5.8 s |

**The storm's p99 got worse.** The cause was not found. The figure after the heal is no evidence of a gain: a read counts as refused after 6 s, and both values are at that limit.

## A witness

Three runs each on a shared 32-core machine, at load averages of 300 to 600.

| Figure | `41cf337` | 0.1.0, side by side |
|---|---|---|
| Resident bytes a record, with 39,000 in a group | 301, 317, 282 | 562, 978, 609 |
| The same with 156,000 | 290, 303, 323 | 476, 521, 702 |
| 1,024 idle groups on 7 peers: kbit/s from each | 61, 44, 41 | 2,205, 2,254, 2,220 |
| The same: share of a core | 3.1, 2.7, 2.2% | 4.5, 4.1, 3.5% |

## Emulated regions

At `def374b` on a shared machine, seeds 1 to 3 of `custody bench --sizes 4k --warmup 15s --links regions --peers 48 --groups 16 --objects 16000 --reads 60 --writes 1 --duration 40s`
gave a read p50 of 139 ms (107–145) and a p99 of 487 ms (466–487). One run each gave a p99 of 933 ms in a storm and 531 ms after a heal. Two further runs of each
had 2 to 12% of their packets late, and gave up to 4.6 and 1.5 s. The emulation predicted the median of the 120 machines, but not their tails under faults.
