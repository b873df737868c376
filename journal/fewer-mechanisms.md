# Mechanisms that overload turned against the archive

Unless stated otherwise, figures are single runs on 10 machines with 4 vCPUs and 120 peers each, with `perf record -a` on one of them.
There, a control message costs about 0.25 ms of CPU and a handshake several, because each wakes a process with cold caches.

| Change | Evidence | Gain | Cost |
|---|---|---|---|
| Removed the transfer of leadership to a better link (`549ed84`) | One split and one overload caused 34 transfers on an unlimited network. | None remain, and neither do the pings. | A leader with 30% loss keeps leading. Reads do not depend on it, and `TestSlowLinksCauseNoElectionAndNoLateHandoff` checks rotation. |
| Removed withheld appends and heartbeats (`2d7c183`) | Their own entries showed gains within the noise. | 200 lines, two estimators and three timers. | A store is 12 fsyncs again, not 10. Its p99 was 19 to 22 ms, against 15 to 36 in release 0.1.0. S3 was not measured again. |
| Connections stay open without calls (`37032e9`) | `ReadReplica` caused 23 of a peer's 42 handshakes in 80 s with a storm. | With a 50 s epoch, handshakes fell from 16% of the machine to 4%, and idle time rose from 8% to 48%. That run also has paced streams and bounded gossip. | A group that can expect few reads gets no connections in advance, so its reads take the leader's extra round trip. |
| Only a restart makes leaders list copies (`fe34663`) | Each report of absence, and each refutation, did so too. | Not measured by itself. It also ends a leak of 55 bytes for each ID. | A peer that returns from a reported absence with a clock behind its last start is not notified. Reads and the overdue scan still find a copy that it lost. |
| A snapshot's window ignores replies that arrive in a burst (`1c80b5e`) | By reading: CPU delay shrank it to 16 KiB. One group in 28 has three alerted witnesses, and needs a snapshot before the third can leave. | Not measured by itself. Alerted witnesses now finish within 1 s of plain holders, at the median and at p99. | None found. |
| A removed witness is sent the new route (`42f8236`) | It waited for an election timeout and a poll. | In the simulator it is empty within 1 s of its removal. | One message. |

## A split at 12,000 peers

The first run on 100 machines counted, for each peer in 100 s, 74 failed dials and 559 kB of `CheckCopies`. A dial stays pending for 10 s, so those of the last 10 s all
completed at the heal. A holder now probes an unreachable group with an empty check. While a witness says that it has no leader, a process dials
only one suspect witness in 2 s. Dialling none was wrong, because that witness may be the isolated one.

After the storm, holders also dialled all five witnesses of their groups, because one slow reply made a nearer witness seem worth looking for. That now takes three in a row.

## Reading back by time

The read-back had a budget of 30 Mbit/s, which 100 peers on one disk turned into enough reads to halve its writes. It now has a budget of time.
A disk that reads 20 MB/s checks every batch, and one that reads 11 MB/s every batch of a mean load. A slower disk, or a saturated one, checks a sample. [wakeups.md](wakeups.md#the-run-at-250000-handoffs-a-second) later corrected the test for saturation.
[performance.md](../docs/performance.md#one-machine) has the result.

## Considered and left

- **Handshakes without ML-KEM** would save about a fifth of their CPU. Recorded traffic shows who holds what, so it keeps its post-quantum key exchange.
- **Replacing alerted witnesses only after the storm** would save an estimated sixth of its CPU, but leave groups with three or four voters during a threat.
- **One record for each remote peer** was not built. The router now asks the transport whether a peer is connected, but it, the reactor and the client still keep their own latencies.
