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

## The fault test on one machine

`scripts/fleet-on-one-machine.sh CUSTODY DIRECTORY MACHINES OBJECTS EPOCH` runs the same faults in network namespaces.
[Five runs](fleet-on-one-machine.md) with 240 or 480 peers had no wrong answer, and no object missing, duplicated or overdue.

## Home links at `4c1fe3f`

Three runs of `EPOCH_COUNT=1 scripts/bench-home-links.sh ./custody --verify 0.01` at `4c1fe3f`, on an AMD EPYC guest with 32 vCPUs that was busy during one of them.
Each scenario has 24 [emulated homes](../docs/benchmark.md#home-links) and a 60 s epoch. No object was lost, duplicated or overdue, and no answer was wrong.

Rotation uses 47% of the goodput, but 31% in `mixed` and 89% in `full`. `storm` alerts a sixth of the peers, `hot` reads one document 180 times a second, and `household` adds competing traffic.

|  | Target | `home` | `mixed` | `storm` | `hot` | `household` | `full` |
|---|---|---|---|---|---|---|---|
| Longest hold duration at a sample, s | 70 | 58 (58–60) | 59 (59–**73**) | 61 (58–62) | 61 (60–**72**) | **72** (70–86) | **83** (74–89) |
| Read p50 over a plain GET | 1.5; 2 in a storm | 0.96 (0.81–0.96) | 1.14 (1.09–1.14) | 0.92 (0.88–1.00) | 0.88 (0.84–0.92) | 1.41 (1.19–1.48) | **1.61** (1.61–1.76) |
| Read p99 over a plain GET | 1.5; 2 in `storm` and `hot` | **1.68** (1.24–1.76) | **1.92** (1.41–2.48) | 1.68 (1.48–**2.48**) | 1.76 (1.54–1.83) | **3.83** (3.51–4.56) | **4.56** (3.22–5.42) |
| Two-copy window p99, ms | 530 | **555** (428–719) | **555** (531–751) | **784** (719–855) | **531** (509–719) | 1,638 (1,638–1,866) | **1,638** (1,569–2,035) |
| Network bytes per payload byte, without the bodies of reads | 1.015 | **1.022** (0.996–1.024) | **1.020** (1.016–1.036) | **1.046** (1.006–1.051) | **1.028** (1.023–1.031) | **1.029** (1.024–1.031) | 1.013 (1.004–1.015) |
| CPU per peer, % of a core | 1.5 | **2.4** (2.4–2.7) | **2.1** (2.1–2.7) | **2.9** (2.9–3.5) | **3.2** (2.8–3.3) | **2.5** (2.4–2.9) | **3.4** (3.4–3.6) |
| Resident MB of the largest peer | 64 | 36 (35–37) | 41 (40–42) | 37 (36–38) | **77** (56–79) | 39 (38–40) | 40 (39–43) |

The slowest evacuation exceeded 1.1 × its bytes ÷ the goodput by at most 0.2 s, against a target of 5 s. A mean peer had **31 to 36 MB**, against a target of 30. No run met the target of rotating at 85% of the goodput within 70 s.

A [run on 72 machines](seventy-two-machines.md) with such links does not count, because 2 of 1,272 read-backs were refused at first. [The only run in three regions](three-regions.md) missed its targets.

## Faults

These runs shared 20 busy cores, and add `--scenario` to `custody bench --peers 100 --objects 333300 --epoch 60s --reads 300 --writes 10`.

| Scenario | Seconds until | Result | Target |
|---|---|---|---|
| `storm` | The last empty disk | 3.0 (2.9–3.1) | 7 |
| `churn --duration 30s` | The last witness repair | 31 | 45 |
| `leader-kill` | A killed leader's groups answer | 0.20 (0.15–0.23) | 1 |
| | A frozen leader's groups have another | 3.2 (2.9–4.2) | |
| `stale-holder --packet-filter --duration 30s` | The wipe after the heal | 2.4 (2.3–2.6) | 5 |

In `go test ./test/simulator -v -run 'FrozenLeader|NoWaitRefuses'`, a read beside a frozen leader takes at most 0.4 s, and a refusal with `--no-wait` 0.9 s. Both targets are 1 s.

## What a witness costs

```sh
scripts/measure-witness.sh memory ./custody 100000 10m  # subtract the result for 1000 records
scripts/measure-witness.sh idle ./custody
REPLACED_RECORD_COUNT=39000 go test ./test/e2e/handoff -v -run WitnessIsReplacedOnSlowUplinks
```

- With its parity, a document takes **459** resident bytes (451–462) in a group of 100,000. The target is 450. Without parity it took 263 (257–267), and 454 (436–484) at a 20 s epoch.
- With 1,024 idle groups on 7 peers, each sends 38 kbit/s (37–39) and uses 1.3% of a core (1.1–1.5).
- On uplinks of 2 Mbit/s, a witness in danger is empty after 5.2 s (5.1–6.0), and replaced after 30 s (29–32).
  A vanished one is replaced after 55 s (54–55), which includes the 30 s in which it may return.

## Absent and faulty peers

On 20 busy cores.

```sh
custody bench --peers 40 --groups 32 --objects 40000 --epoch 60s --reads 100 --writes 5 --verify 0.1 --absent 336 --scenario storm
go test ./test/e2e/disks -v -run 'FailsNoStore|CannotDialAccepts'   # as root
```

- Beside 336 absent peers a storm takes 1.7 s (1.6–1.7), against 2.4 s without them. With `--scenario churn --churn 300 --duration 120s` the median repair takes 31 s either way, and the slowest **61 s** (31–61) against 31.
- In `benchmarks/absence/compare.sh`, no command took twice as long with 2 of 20 peers listed as absent, which is the target. A frozen peer that is not yet listed adds **5 to 6 s**.
- A frozen ext4, an aborted journal or a router that drops outgoing connections is announced after 9 to 23 s. No store failed, and the longest took 6 s.

## The first limit of growth

**Every peer keeps 15 bytes for each ID that ever joined**, also once it is revoked for its absence. If 5% of 12,000 peers are replaced each hour, that is 80 MB more each year.
With 100,000 peers it would be 670 MB. A peer that is revoked by its ID costs twice as much.

```sh
go test ./test/simulator -v -timeout 1h -run OnlyTheTableRetains -departed-peer-count 5256000
go test ./internal/core/membership -v -run 6MB -bench 100000
```

- The first command shows the IDs of that year to five whole peers. Nothing but the directory grows with them. It does not run a year of handoffs.
- A directory of 100,000 live peers takes 5.8 MB. On a busy machine, a scan for expired addresses takes 17 ms, an alert for a domain 0.12 s, and encoding all of it 0.34 s.
- No archive above 12,000 peers has been run or simulated: the directories of 100,000 would need 580 GB. An archive has at most 16,384 groups, which suit 650 million documents.

## S3, commands and the Go package

On 20 busy cores. `benchmarks/s3/compare.sh -duration 2s -invocation-id` keeps 64 requests of 4 KiB in flight against 100 peers in 64 groups, alternates with
one MinIO node, and verifies every byte read.

| Requests/s | custody | MinIO 2025-01-20 | Ratio | Target |
|---|---|---|---|---|
| PUT | 2,200 (1,870–2,210) | 1,460 (1,280–1,970) | **1.5** | 2 |
| GET, uniform | 18,900 (16,200–19,500) | 30,400 (25,900–31,500) | **0.62** | 1 |
| GET, Zipf | 18,300 (15,800–18,400) | 30,600 (25,600–31,900) | **0.60** | 1 |

All fsyncs of a PUT reach one disk here, and the holder confirms each GET with the witnesses.

In `benchmarks/commands/measure.sh 200000`, `import` takes 2.0 s, `export` 13 s, `ls` 1.2 s, `audit` 0.33 s, and a command on one small document about 30 ms.

## Listings

`GROUP_COUNT=1024 EPOCH=24h benchmarks/listing/measure.sh 2000000`: 100 peers without parity on an idle AMD EPYC guest with 32 vCPUs, the builds alternating.

| Seconds | `3ba4396b` | `19db1c72` | Target |
|---|---|---|---|
| `ls` of 25 documents | 0.25 (0.23–0.36) | 0.08 (0.07–0.11) | |
| `ls` of 1,000, by a prefix without its last `/` | 3.6 (3.2–3.7) | 0.25 (0.22–0.34) | |
| First recursive S3 page of 2 million keys, in directories of 1,000 | 7.2 (6.9–7.5) | 0.23 (0.22–0.23) | 1 |
| The same of 200,000 in one directory, whose size it still follows | 0.56 (0.51–0.59) | 0.83 (0.76–0.91) | |

[Behind a link of 256 kbit/s](gatherers.md#measurements) without delay, `ls` of 25 documents in 1,024 groups takes 1.1 s and 61 kB, against targets of 5 s and 100 kB. Each absent holder adds handshakes.
`status` of 400 peers takes 0.16 CPU-seconds, and stalls a leader of 100,000 documents for 29 ms.

## Evidence

It adds 382 to 510 bytes to an object, and 3 to a record. In `bench --peers 12 --groups 16 --objects 200000 --epoch 1h --phases load` on four cores, four rounds,
it lowers the load from 19,700 (19,400–20,400) to 18,300 (17,800–19,200) objects a second.
