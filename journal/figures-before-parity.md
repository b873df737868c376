# Figures before parity

These comparisons stood in `docs/performance.md` until parity became the default. That page keeps only the latest result of each measurement.
Bold marks a missed target, and a cell such as "5 (4–7)" is the median and range of three runs.

## What the safety rules cost

The two builds alternated on an idle AMD EPYC guest with 32 vCPUs, three runs each. No run had a violation. The rules were not measured one by one.

| `custody bench --peers 100 --warmup 6s --duration 10s --verify 0.01` | Figure | `71a83a0` | `dcda23b` |
|---|---|---|---|
| `--objects 340000 --epoch 5s`: all 68,000 handoffs/s | CPU µs per handoff | 128 (126–131) | 139 (130–142) |
| | Read p99, ms | 8.0 (7.3–8.3) | 7.6 (7.0–8.0) |
| | Two-copy window p99, ms | 24 (21–26) | 28 (27–30) |
| | Bulk load, thousand objects/s | 102 (73–105) | 98 (93–99) |
| `--objects 1000000 --epoch 4s` | Thousand handoffs/s, of 250 that are due | 250 | 225 (222–233) |
| | Two-copy window p99, s | 0.39 (0.30–0.55) | 1.6 (1.4–1.6) |
| | Write p99, s | 0.29 (0.24–0.41) | 1.0 (0.93–1.1) |
| | Bulk load, thousand objects/s | 77 (69–80) | 34 (31–35) |

The next runs used `EPOCH_SECONDS=30 EPOCH_COUNT=1 SCENARIOS="home hot storm mixed" scripts/bench-home-links.sh ./custody --verify 0.01 --seed 81`.
The host delayed up to 26% of the packets in the first run of `71a83a0`, and at most 2.2% in the others.

| Scenario | Figure | `71a83a0` | `ccf47f3` |
|---|---|---|---|
| `home` | Longest hold duration, s | 37 (32–49) | 32 (30–32) |
| `mixed` | The same | 35 (35–37) | 35 (34–35) |
| `hot` | The same | 35 (31–40) | 44 (33–47) |
| | Resident MB of the largest peer | 58 (49–61) | 120 (53–128) |
| `storm` | Evacuation beyond 1.1 x bytes ÷ goodput, s | 1.2 (0.8–4.8) | 1.7 (0.7–1.9) |

## Home links

Three runs of `EPOCH_COUNT=1 scripts/bench-home-links.sh ./custody --verify 0.01` at `4c1fe3f`, with seeds 71 to 73 and these six scenarios, on an otherwise idle AMD EPYC guest with 32 vCPUs.
They alternated with release 0.1.0, as `scripts/build-baseline.sh` builds it; that release cannot run `mixed`. Each scenario has 24
[emulated homes](../docs/benchmark.md#home-links) with 20 Mbit/s up and 100 down, documents of 200 KB on average, and a 60 s epoch.
No object was lost, duplicated or overdue, and no answer was wrong. Release 0.1.0 had overdue objects in 10 of its 15 runs.

`home` needs 8.9 Mbit/s for rotation, and `full` nearly twice that. `mixed` has uplinks of 5, 20 and 100 Mbit/s, and half its peers are outbound-only.
`storm` alerts a sixth of the peers, `hot` reads one document 180 times a second, and `household` adds competing uploads and downloads.

|  | Target | `home` | `mixed` | `storm` | `hot` | `household` | `full` |
|---|---|---|---|---|---|---|---|
| Longest hold duration at a sample, s | 70 | 58 (58–60) | 59 (59–**73**) | 61 (58–62) | 61 (60–**72**) | **72** (70–86) | **83** (74–89) |
| The same with 0.1.0 | | 95 (78–119) |  | 97 (97–124) | 127 (127–128) | 128 (128–129) | 129 |
| Rotation, % of goodput |  | 47 (46–50) | 31 (30–33) | 46 (43–49) | 47 (46–48) | 47 (45–49) | 89 (85–89) |
| Evacuation beyond 1.1 x bytes ÷ goodput, s | 5 |  |  | −1.0 (−2.2 to 0.2) |  |  |  |
| The same with 0.1.0 | |  |  | 18.7 (12.5–19.5) |  |  |  |
| Read p50 over a plain GET | 1.5; 2 in a storm | 0.96 (0.81–0.96) | 1.14 (1.09–1.14) | 0.92 (0.88–1.00) | 0.88 (0.84–0.92) | 1.41 (1.19–1.48) | **1.61** (1.61–1.76) |
| The same with 0.1.0 | | 1.68 (1.61–1.83) |  | 1.83 (1.83–2.00) | 2.00 (1.68–2.09) | 2.38 | 2.48 (2.00–2.59) |
| Read p99 over a plain GET | 1.5; 2 in `storm` and `hot` | **1.68** (1.24–1.76) | **1.92** (1.41–2.48) | 1.68 (1.48–**2.48**) | 1.76 (1.54–1.83) | **3.83** (3.51–4.56) | **4.56** (3.22–5.42) |
| The same with 0.1.0 | | 3.22 (2.48–5.42) |  | 2.95 (1.24–3.36) | 3.22 (0.71–6.73) | 4.18 (1.54–4.76) | 3.67 (1.61–4.00) |
| Two-copy window p99, ms | 530 | **555** (428–719) | **555** (531–751) | **784** (719–855) | **531** (509–719) | 1,638 (1,638–1,866) | **1,638** (1,569–2,035) |
| The same with 0.1.0 | | 2,420 (2,035–2,527) |  | 2,219 (2,219–3,573) | 3,897 (2,219–5,755) | 3,005 (2,877–4,839) | 2,639 (2,527–6,010) |
| Failed transfers |  | 0 (0–1) | 0 | 15 (13–17) | 0 | 2 (1–3) | 0 (0–1) |
| Network bytes per payload byte, without the bodies of reads | 1.015 | **1.022** (0.996–1.024) | **1.020** (1.016–1.036) | **1.046** (1.006–1.051) | **1.028** (1.023–1.031) | **1.029** (1.024–1.031) | 1.013 (1.004–1.015) |
| CPU per peer, % of a core | 1.5 | **2.4** (2.4–2.7) | **2.1** (2.1–2.7) | **2.9** (2.9–3.5) | **3.2** (2.8–3.3) | **2.5** (2.4–2.9) | **3.4** (3.4–3.6) |
| The same with 0.1.0 | | 3.4 (3.3–3.9) |  | 3.9 (3.9–4.1) | 4.8 (4.5–5.5) | 3.5 (3.4–3.6) | 5.6 (5.1–5.8) |
| Resident MB per peer | 30 | **31** | **32** (32–33) | **32** (32–33) | **35** (35–36) | **33** (33–34) | **36** |
| The same with 0.1.0 | | 27 |  | 27 (27–28) | 34 (34–35) | 27 (27–28) | 29 |
| Resident MB of the largest peer | 64 | 36 (35–37) | 41 (40–42) | 37 (36–38) | **77** (56–79) | 39 (38–40) | 40 (39–43) |
| The same with 0.1.0 | | 30 (29–31) |  | 35 (34–35) | 178 (174–211) | 31 (30–31) | 33 |

- Holds are sampled every 2 s from the end of the import on, so the true figure is up to 2 s longer. The other rows cover the time after the first epoch.
- No run met the target of rotating at 85% of the goodput within 70 s.
- The host was busy during the third pair of runs: 5 to 11% of the packets were late, against at most 1.4% in the others. With 0.1.0 it was up to 25%, against 11%.
- One run with a 10-minute epoch and 10 homes had a longest hold of 585 s, and no failed transfer. It ran just before `1236323`, on a shared machine.
- [journal/paced-streams.md](paced-streams.md) has symmetric links, further storms, and a new connection for every handoff.

## On 72 machines

One run at `4e2f374`, with `scripts/fleet-run.sh`: one peer on each one-core virtual machine, 240,000 documents, two epochs of 10 minutes, three regions, 0.1% loss, BBR, and 20 Mbit/s *each* way from the end of the import.
Every peer was then restarted, and six machines later lost power twice. No answer was wrong, and the audit found no object missing, duplicated or overdue.
**By the benchmark's rule the run does not count**, because 2 of 1,272 read-backs were refused at first.

[journal/seventy-two-machines.md](seventy-two-machines.md) has the details.
