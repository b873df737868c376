# Batch cap

**Partly superseded** by [sparse-transfers.md](sparse-transfers.md#each-change): the cap is an eighth of the fair load.

## Problem

A transfer costs 13 fsyncs and about 30 messages whatever it carries, so large batches are cheap per object. But a batch is also the unit of
placement, so a few large ones load peers unevenly, and a large batch takes longer to become durable while two copies exist.

## Measurement

A local patch set the cap, and removed the second bound (a twelfth of a peer's fair load) except in the last row. 30 peers with
3,333 objects each, as in a full-scale archive, on 8 of 32 cores. Other jobs kept the load average between 200 and 500 and shared the disk, so compare rows, not absolute figures.
Median (range) of three alternating runs.

    custody bench --peers 30 --groups 8 --objects 100000 --epoch 5s --reads 0 --writes 0 --warmup 10s --duration 10s
    custody bench --peers 30 --groups 8 --objects 100000 --epoch 10m --reads 0 --writes 0 --scenario storm

| Cap | Handoffs/s, of 20,000 due | CPU µs per handoff | Disk bytes per byte | Fullest peer over mean | Two-copy window p99, ms | Storm of 5 peers, s |
|---|---|---|---|---|---|---|
| 1 | 2,052 (1,932–2,395) | 2,900 (2,577–3,063) | 16.5 | 1.24 (1.24–1.24) | 466 (428–719) | 27.3 (16.0–29.3) |
| 16 | 14,828 (14,721–20,000) | 321 (293–326) | 2.61 | 1.15 (1.14–1.17) | 1,017 (447–1,948) | 6.8 (5.7–6.9) |
| 64 | 20,000 | 192 (184–204) | 1.67 | 1.24 (1.22–1.25) | 139 (36–303) | 5.7 (5.5–5.8) |
| 256 | 20,000 | 85 (81–97) | 1.32 | 1.23 (1.23–1.42) | 28 (18–3,897) | 6.4 (5.9–6.6) |
| 1,024 | 20,000 | 57 (55–63) | 1.31 | **1.56 (1.54–1.58)** | 107 (41–133) | 6.4 (5.9–8.1) |
| 1,024 and a twelfth of the load (277) | 20,000 | 92 (89–105) | 1.40 | 1.24 (1.23–1.25) | 58 (33–660) | 5.8 (5.3–7.3) |

- Caps of 1 and 16 saturate the machine, so their windows are queueing time. Two runs at cap 1 had overdue objects.
- From 16 upward the storm does not depend on the cap. Its time includes the replacement of the witness seats.
- The window's upper values follow the other jobs on the disk. Its best values grow from 18 ms at 256 to 41 ms at 1,024.
- Balance breaks when a batch is a third of a peer's load, because a receiver may exceed the fair load by two batches.

## Decision

No fixed cap suits every archive, so the cap is **a twelfth of the fair load, and at most 1,024 objects and 16 MiB**. A full-scale archive gets batches of 277. Only an
archive with 12,000 objects a peer reaches 1,024, which there takes a third less CPU than 256 ([handoff-speed.md](handoff-speed.md)).
Larger caps were not measured: at 1,024 the disk's bandwidth is the nearer limit.

Clients first sent 1,024 too (`e266c25`). A client does not know the fair load, so an import would have placed a third of a full-scale peer's load at a time, until the
first rotation. Clients send 256, and the leader steers several such batches to one receiver where the cap allows it.
