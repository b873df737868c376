# Baseline for speed work

The baseline is **`1641141`**, the first commit from which a clean clone runs `custody bench`. `b172059` added the benchmark, but not the `peer` command that it starts.
The baseline therefore already has two changes to latency (`da83244`, `38977c0`).

    custody bench --peers 100 --objects 2000000 --epoch 8s --verify 0.01 --warmup 5s --duration 20s

250,000 handoffs/s are due, beside 3,000 reads/s and 30 writes/s. Median (range) of three runs on an otherwise idle virtual machine: AMD EPYC, 32 vCPUs, ext4 without a journal on virtio.
The first two columns alternated on one machine. The third ran on another of the same type, for 15 s and with `--verify 0.001`.

| | `1641141` (baseline) | `a147582` (batches of 1,024, lookup hints, no commit notices) | `2c1aa31` (also no digests in the log) |
|---|---|---|---|
| Counted handoffs/s | 207,000 (182,000–231,000) | 188,000 (182,000–217,000) | 250,000 in each run |
| CPU µs per committed handoff, reads included | 104 (100–106) | 79 (72–82) | 64 (64–69) |
| Network bytes per payload byte | 1.16 (1.14–1.19) | 1.15 (1.15–1.18) | 1.08 (1.08–1.09) |
| Disk bytes per payload byte | 1.33 (1.30–1.33) | 1.28 (1.26–1.31) | 1.16 (1.16–1.16) |
| Read p99, ms | 94 (66–266) | 30 (28–30) | 17 (17–32) |
| Two-copy window p99, ms | 2,220 (2,030–2,320) | 2,640 (2,420–2,880) | 196 (69–509) |
| Fullest peer over the mean | 1.12 (1.11–1.13) | 1.12 (1.12–1.14) | 1.25 (1.24–1.25) |
| Bulk load, objects/s | 52,900 (34,200–68,500) | 57,200 (52,800–62,900) | 79,800 (63,700–86,300) |

The first two columns fall behind, so their windows are queueing time, and their rates do not differ beyond the ranges. Both wrote 1.0 to 1.3 GB/s with
cores idle, which points at that machine's disk; its bandwidth was not measured. The third column writes a tenth less, which does not explain all of its gain in
rate: the machines differ too. The baseline was not run on the second machine. Other work landed between the columns.

## Against `820726e`

Three alternating runs on one machine, at 150,000 handoffs/s beside 3,000 reads/s: 133.6, 136.4 and 134.7 µs of CPU per handoff for the baseline, and
101.1, 83.0 and 79.2 µs now. An earlier attempt at 250,000/s on a contended host timed out in five of six runs, for both commits, and gave no figure.
