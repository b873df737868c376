# What a wakeup and a connection cost

## Problem

At 12,000 peers a steady peer used 0.41% of a core and 38 MB. The targets are 0.17% and 30 MB, and `ebe09b5` had 0.34%.
Half of the CPU went to handshakes and the Go runtime. **The changes below save a sixth, and both targets are still missed.**

## Method

360 to 450 real peers ran in one network namespace, on addresses other than loopback, with a group for every 12 peers, a 10-minute epoch, 2,000 to 3,333 objects
and 0.25 reads a second for each. The reader opened a new connection for every read. The variants were dealt round-robin to the peers of **one** archive, so they shared all disturbances.
CPU time and context switches come from `/proc/PID/task/*/schedstat`, over 100 to 200 s. The machine was busy, so only figures of one run compare.

Each comparison is one run. Hot documents give a mean a standard error of 5%, so the tables have the medians of holders and of witnesses. Differences below 4% prove little.
Each variant needs its own executable and an equal share of the peers: one that three times as many processes shared seemed 3 to 10% cheaper.

## Result

| In one archive | Holder, % of a core | Witness | Mean of all | Context switches a second | Resident MB |
|---|---|---|---|---|---|
| `84893f1`, built with cgo and so without timer slack | 0.252 | 0.532 | 0.425 | 31; 63 | 36.7 |
| `bbbc6f2` | 0.180 | 0.415 | 0.327 | 11.9; 28.6 | 35.0 |
| `784d71b` | 0.146 | 0.350 | 0.271 | 8.7; 19.9 | 35.3 |

| Change | Holder | Witness | Other effect |
|---|---|---|---|
| The wakeup of a finished call's timeout is cancelled | +1% | −9% | 1.5 fewer switches a second on a witness |
| A timerfd replaces the runtime's timer, which also wakes `sysmon` | −4% | −4% | 2.5 and 6.5 fewer switches |
| An idle follower ticks when the heartbeat arrives | Not affected | −9% | 2.4 fewer switches |
| The three changes to [connections](#one-connection) | −3% | +2% | 10 packets instead of 14 |
| The heap grows by at least 3 MB, and allocations are not profiled | −11% | −6% | 1.2 MB more. Marking fell from 7% to 4% of the profile. |
| No probe of the port after a recent inbound handshake | Not measured alone | | A call and a connection less every 20 s. A closed port is found up to 5 s later. |
| `debug.FreeOSMemory` once after a burst | Not measured alone | | 236 to 251 resident bytes a record a minute after an import, instead of 387 to 653 |

## What failed

| Attempt | Holder; witness | Why it is not shipped |
|---|---|---|
| One goroutine with its own epoll instance reads all control connections | +6%; +3%. With a 50 s epoch: +2%; −1% | Stack scanning fell from 2.2% to 0.8% of the profile, but the total did not. |
| Growing the stack once before a handshake | −1%; +2% | No gain, also in the benchmark. |
| Periodic timers aligned to a grid of 2 s | −1%; 0% | It saved only 0.5 switches a second. |
| `MADV_COLLAPSE` for the program | −9%; −4%, then −4%; −4%, −1%; −1% and −5%; +5% | The gain did not repeat, and it adds 1 to 3 resident MB. |
| Huge pages for the heap | −3%; −5% | 3 MB. |
| Profile-guided optimization, 20 s epoch | +5%; +9% | Slower than the other variants with its share of the peers. |
| `GOGC=100` | −13%; −8% | 4.6 MB. The floor of 3 MB has most of that gain. |
| `GOGC=300`, 20 s epoch | −2%; −2% | 15 MB. |
| No shrinking of stacks | −2%; +8% | |
| Always one processor | −4%; 0%. With a 20 s epoch: −3%; −7% | It [doubles the read p99](connections.md) under load. |

## One connection

`go test ./internal/network/transport -run '^$' -bench Connection -cpu 1 -benchmem` covers both ends of one exchange, from the dial to the eviction.
It takes 1.06 ms, 138 kB in 1,040 allocations, and 4,177 bytes on the wire.

| Change | Gain |
|---|---|
| A certificate whose issuer was verified recently is not verified again | A repeated handshake takes 1.08 ms (1.03–1.51) instead of 1.22 (1.17–1.32). It helps clients and reconnections, not offers to random peers. |
| The client's last flight travels with its first request | 12 packets instead of 14 |
| An idle data connection ends with a reset | 10 instead of 12 |

**Roofline.** In the profile of a first handshake, ML-KEM had 21%, Ed25519 verification 21%, X25519 16% and system calls 10%. With these algorithms and Go's
implementations, under a third of the CPU can go. The two hybrid key shares alone have 2,336 bytes. Three round trips and a close need 7 packets.
We did not build smaller handshakes: one without ML-KEM exposes recorded traffic later, and one with another group or protocol marks a peer for an observer.
So a storm or heal gets much cheaper only with fewer connections.

## Why the targets are missed

The profile at `784d71b` is flat: control messages 27%, handshakes and dials 25%, scheduler and `sysmon` 13%, objects 10%, timers 5%, marking 4%,
stack growth 3%, the witness log 3%, self-checks 4%, and the benchmark's own polling 2%. Even decoding a small message takes about 9 µs, which suggests that a process
that sleeps between events finds its caches empty. We did not count misses. Reaching 0.17% would need half as many reads, heartbeats and handshakes.

Of the resident memory, 17 MB are pages of the executable, which all peers of a machine share. Unmapping them would lower the figure, and free nothing.
A holder has 12 MB of its own, of which 3.5 are live heap. A ledger adds 9 MB.

A handoff at `--objects 340000 --epoch 5s` fell from 115 µs (110–120) to 106 (105–109), in three alternating runs on an idle machine. Sending, receiving and wiping objects is a quarter of that profile,
and the witness log a tenth. Most of the rest is messages, of which two thirds belong to the 3,000 reads a second. The target of 55 µs needs reads with fewer messages.

## The run at 250,000 handoffs a second

`custody bench --peers 100 --objects 1000000 --epoch 4s` had exceeded a limit of 120 s in its verify phase. That phase was not the cause: a million single reads take 88 s at `2c0bdad` too.
But the import had slowed from 14 to 30 s, because `35dde92` let every disk that reads 20 MB/s check every batch. Each of 100 peers on one saturated disk still read that fast.
The allowance now also needs half of the disk's own peak rate, so an evenly slow disk keeps it.

| Three alternating runs | Thousand handoffs/s | Import, thousand objects/s | GB read |
|---|---|---|---|
| `bbbc6f2` | 231, 212, 231 | 48, 27, 41 | 33, 40, 35 |
| `784d71b` | 246, 250, 250 | 59, 69, 81 | 12, 12, 13 |
