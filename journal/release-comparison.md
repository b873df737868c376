# Against release 0.1.0

Release 0.1.0 (`ebe09b5`) was tuned on loopback and in a data centre. This entry records what the work for home links gained, and what it cost.
[docs/performance.md](../docs/performance.md) has the methods.

## Home links

These three runs of `ebe09b5` alternated with [those of `be4980d`](figures-before-parity.md#home-links), under the benchmark that `scripts/build-baseline.sh` builds. To save time
they measured one epoch instead of two, and left out `hot-storm` and the mixed links, whose outbound-only peers that release does not support. Up to 5.7% of the packets were late in `full`, and 1.8% elsewhere.

|  | `home` | `full` | `household` | `hot` | `storm` |
|---|---|---|---|---|---|
| Longest hold duration at a sample, s | 79.4 (77.1–103.7) | 128.7 (128.3–131.4) | 120.3 (110.8–127.4) | 126.4 (126.3–126.5) | 82.0 (78.0–85.1) |
| Rotation, % of goodput | 44 | 71 (70–72) | 43 (42–44) | 42 (41–42) | 43 (43–44) |
| Evacuation beyond 1.1 x bytes ÷ goodput, s |  |  |  |  | 13.1 (9.6–13.1) |
| Read p50 over a plain GET | 1.61 (1.54–1.61) | 2.38 (2.38–2.48) | 2.71 (2.18–2.83) | 1.61 (1.61–1.68) | 1.61 (1.54–1.68) |
| Read p99 over a plain GET | 2.38 (2.28–2.48) | 4.36 (3.51–4.56) | 4.56 (4.18–4.76) | 3.36 (3.22–4.18) | 3.36 (2.48–3.67) |
| Two-copy window p99, ms | 2,420 (2,125–2,527) | 2,420 (2,317–2,877) | 3,138 (3,138–3,422) | 2,219 (2,219–2,639) | 2,317 (2,125–2,527) |
| Failed transfers | 2 (0–7) | 39 (21–66) | 14 (12–22) | 3 (1–12) | 7 (4–10) |
| Network bytes per payload byte | 1.054 (1.052–1.057) | 1.100 (1.068–1.149) | 1.071 (1.065–1.091) | 1.239 (1.232–1.259) | 1.097 (1.061–1.108) |
| CPU per peer, % of a core | 3.0 (3.0–3.4) | 5.1 (5.0–5.5) | 3.1 (3.1–3.4) | 4.1 (4.0–4.4) | 3.6 (3.4–3.6) |
| Resident MB per peer | 27 (26–27) | 29 | 27 | 34 (34–35) | 27 (27–28) |
| Resident MB of the largest peer | 31 (30–32) | 33 | 30 | 178 (173–184) | 32 (32–35) |

The release had overdue objects in every run of `full` and `hot`, and in two of `household`; `be4980d` had none there. In `home` the two-copy window fell to a quarter,
and the median read from 1.6 times a plain GET to 1.0. The read p99 did not improve in a storm or beside household traffic, and its ratio is worse in `full`, where more now rotates. A peer needs 4 MB more.

## One machine

Three alternating runs of `ebe09b5` and `7b9ae6a`: the highest rate fell from 250,000 handoffs/s to 165,000, and the two-copy p99 at 68,000 a second rose from 15 to 28 ms.
[handoff-cost.md](handoff-cost.md) has the runs.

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

## The safety rules, before stores and wipes were confirmed

The method is that of [the later figures](figures-before-parity.md#what-the-safety-rules-cost). The ranges of the two later builds overlap in the second workload, so these runs show no cost of those confirmations.

| `custody bench --peers 100 --warmup 6s --duration 10s --verify 0.01` | Figure | `71a83a0` | `674b7d2` |
|---|---|---|---|
| `--objects 340000 --epoch 5s`: all 68,000 handoffs/s | CPU µs per handoff | 114 (102–118) | 120 (114–121) |
| | Read p99, ms | 8.7 (6.7–49) | 8.7 (8.0–12) |
| | Two-copy window p99, ms | 27 (21–51) | 27 (25–58) |
| | Bulk load, thousand objects/s | 101 (99–104) | 104 (102–109) |
| `--objects 1000000 --epoch 4s` | Thousand handoffs/s, of 250 that are due | 250 | 213 (211–229) |
| | Two-copy window p99, s | 0.41 (0.25–0.49) | 2.2 (1.0–2.4) |
| | Bulk load, thousand objects/s | 76 (71–77) | 40 (25–41) |

## The safety rules, before history IDs and the label checksum

The method is the same. These ran on another day than the present figures, so the two builds cannot be compared directly.

| `custody bench --peers 100 --warmup 6s --duration 10s --verify 0.01` | Figure | `71a83a0` | `289229f` |
|---|---|---|---|
| `--objects 340000 --epoch 5s`: all 68,000 handoffs/s | CPU µs per handoff | 139 (127–145) | 143 (126–144) |
| | Read p99, ms | 8.3 (7.3–8.7) | 8.0 (6.1–8.0) |
| | Two-copy window p99, ms | 23 (21–41) | 27 (20–29) |
| | Bulk load, thousand objects/s | 91 (74–99) | 91 (88–99) |
| `--objects 1000000 --epoch 4s` | Thousand handoffs/s, of 250 that are due | 250 | 203 (199–217) |
| | Two-copy window p99, s | 0.30 (0.29–0.38) | 2.8 (1.9–2.8) |
| | Bulk load, thousand objects/s | 71 (61–78) | 33 (20–39) |

## The cost of the seams and the fixes beside them

`c229af4` against `ac44d783`, alternately on an idle AMD EPYC guest with 32 vCPUs, three runs each, with
`custody bench --peers 100 --warmup 6s --duration 10s --verify 0.01 --objects 340000 --epoch 5s`. No run had a violation. The changes were not measured one by one.

| At 68,000 handoffs a second | `c229af4` | `ac44d783` |
|---|---|---|
| CPU µs for each handoff | 128.8, 129.2, 123.3 | 137.8, 131.5, 129.9 |
| Read p99, ms | 8.7, 9.5, 8.3 | 10.8, 9.1, 9.1 |
| Two-copy window p99, ms | 41, 35, 27 | 58, 36, 33 |
| Fsyncs of a peer each second | 437 to 440 | 457 to 467, of which 24 are [the group index](group-index.md) |
