# Read path: the holder confirms, and the client's cache expires

## Problem

A read needs a majority's answer that is newer than its request. Either the holder asks for it, or the client asks the leader, which then
sends the holder a one-use grant. Both were built. The first version of the first design also had a cache whose entries never expired.

## Roofline

| Read of 4 KiB | Round trips in series | Messages | Latency floor on loopback | CPU floor |
|---|---|---|---|---|
| Holder confirms, cached | 3: holder, leader, quorum | 12 | 0.18 ms | 0.40 ms |
| Holder confirms, not cached | 4 | 14 | 0.24 ms | 0.47 ms |
| Holder confirms, stale cache | 6 | 24 | 0.35 ms | 0.79 ms |
| Grant | 3: leader, quorum, holder | 13 | 0.18 ms | 0.43 ms |

The floors use 56 µs and 65 µs of CPU for a control round trip ([transport.md](transport.md)), and four AES-GCM passes of 2.7 µs.
A cold connection adds two round trips and 0.8 ms of CPU. Cryptography is 3% of a read, so only fewer messages can make it cheaper.

The measured median beside 68,000 handoffs a second is 1.7 to 2.2 ms, about ten times the floor. It is counted from the scheduled start of
the read, so it includes the lateness of the generator's timer. Each of six to eight hops also wakes a sleeping process. The split between the two was not measured.

## Measurements

32-vCPU KVM guests. The host was often overcommitted: in several runs the guest waited for a host CPU for up to a third of its time.

**100 ms round trips**, `custody bench --peers 30 --groups 16 --objects 10000 --epoch 10s --round-trip 100ms --reads 300 --writes 3`.
Three runs; the variants of a run ran side by side. The first was disturbed by the host.

| Variant | Read p50, ms | Read p99, ms | CPU per peer, % of a core |
|---|---|---|---|
| Holder confirms, cache never expires | 632, 360, 360 | 1,787, 974, 933 | 5.06, 4.91, 4.94 |
| Holder confirms, cache expires (`6cc588f`) | 428, 344, 410 | 1,319, 751, 893 | 4.92, 4.34, 4.57 |
| Grant (`679c2ba`) | 344, 316, 316 | 1,378, 531, 531 | 4.66, 4.26, 4.52 |

**Loopback**, `custody bench --peers 100 --objects 340000 --epoch 5s`. Four runs in turn. Only the first had an undisturbed host for
every variant; the last two were starved of CPU, and say only how each variant degrades.

| Variant | p50, first run | Read p99, ms | CPU per peer, first two runs |
|---|---|---|---|
| Holder confirms, cache never expires | 2.17 ms | 7.6, 12.3, 1,263, 233 | 11.9, 11.8 |
| Holder confirms, cache expires | 1.74 ms | 5.6, 6.7, 13,107, 94 | 10.5, 10.5 |
| Grant | 1.60 ms | 6.1, 45, 82, 16 | 10.0, 11.5 |
| Cache expires, rounds go to the quickest quorum (`a8efbaa`) | 1.74 ms | 5.9, 7.6, 180, 41 | 9.6, 9.6 |

## Choice

The holder confirms, although the grant is faster on a slow network: by a third at p99 in the undisturbed runs, because it never meets a stale entry.
It also degraded less on a starved machine. On loopback the two are equal.

The grant's reads are linearizable, since the round begins inside the client's call. But the confirmation precedes the holder's receipt of the
request. A holder that is deposed and cut off between the two still sends bytes, and only a 2 s timer limits how long a reader can keep a grant.
The simulator checks a stronger property: the copy was current at some time after the request reached the holder. The grant cannot pass that check, so it was never
run in the simulator. A cut-off former holder that cannot serve, with no timer involved, is the point of P2, and is worth two round trips at p99.

## Cache expiry

A stale entry costs three round trips more than a hit, and a missing one costs one more. With a 10 s epoch most entries outside the hottest keys were stale.
The holder knows when its copy is due and says so in `ReadHeader`. By itself this lowered the loopback p99 from 7.6 and 12.3 ms to 5.6 and 6.7 ms,
and the peers' CPU by a tenth. An overwrite by another client still makes an entry stale.

## Rounds to the quickest quorum: not kept at first

The leader sent a round only to the two followers that answered the last broadcast first, and to all after 1 ms plus 1.5 round trips.
That saves 4 of 12 messages, and 8% of the peers' CPU at 30 reads a second per peer. The p99 was no better. At the intended 0.25 reads
a second per peer the saving is about 0.003% of a core, and each round needs a timer. The 50 lines were not worth it. A later version acts only in a busy group: [s3-small-objects.md](s3-small-objects.md).

## A hot key at 100 ms

The client allowed 16 pending reads per holder and group. At 300 ms a read, that is about 50 a second. The queue of the hottest key followed it
from holder to holder, and the p99 was 10.6, 5.5 and 9.3 s, with up to 3% refused, while the grant beside it had 1.9, 0.8 and 1.0 s (load average above 400).
The limit now grows with the fastest reply that the client has seen, which overload cannot raise. The table above is after that change.
Letting concurrent reads of one object share a request would also work, but was not built: it would hide the peers' read cost from the benchmark.

## Review

By models that wrote none of the code, before wire version 2.

- Found correct: `ReadIndex`: a withheld heartbeat is only a delayed one, and each follower gets one at least every 100 ms of reads.
