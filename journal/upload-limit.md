# One upload limit for all traffic

## Problem

`--max-upload` limited streams and relayed bytes only. A peer with 80 kbit/s sent 150 to 224 kbit/s, most of it consensus and gossip.

## Choice

Every read, write and dial of an endpoint passes one meter below TLS, which counts both directions and applies the limit.

- **It counts what the interface counts.** A heartbeat has as many bytes of headers as of payload, and each packet that arrives may cost an acknowledgement.
  The meter adds 66 or 86 bytes for each 1,400 in either direction. `TCP_INFO` would be exact, but costs a system call for each write and exists only on Linux.
  The estimate is high, because acknowledgements are often delayed or combined: a saturated peer reached 58 to 74 of 80 kbit/s. It omits retransmitted data.
- **Reading waits too.** The acknowledgements of a download at 100 Mbit/s need up to 4.7 Mbit/s.
- **Control traffic never waits for streams**, and gets at most 80% of the limit. Strict priority would let a flood of messages make every document unreadable.

## What failed

12 peers and 256 groups. One witness of 64 groups restarted with 80 kbit/s, and four others restarted every 10 s.

| Version | Result |
|---|---|
| One queue for control writes, in turns of 8 KiB | The limit held, but the peer answered no ping. A round over 11 backlogged connections took 11 s. |
| Small writes pass those of a backlog, and a destination's queue holds 6 s | It answered, but never finished its restart check: 64 replicas repeated their polls after a fixed 3 s, which filled the limit by itself. |
| Polls follow the slowdown | Its groups replaced it, and it had no replica about three minutes later. It then sent 2 to 18 kbit/s. |

A peer without a seat then still served none of 32 concurrent reads. Their handshakes delayed the client's ping beyond 1.5 s, so the client closed them all and began again.
Letting pings pass those handshakes was not enough. Refusing the handshakes that could not finish in time was worse, because the client took the holder for absent.
Control traffic may now burst by 96 KiB, which streams repay.

So a limit turns every retry with a fixed timeout into a congestion collapse, as a slow link does.

Handoffs collapsed in the same way. Beside readers, a holder of 209 kB with 200 kbit/s moved nothing for two minutes: it ran 16 small handoffs at a time, and 86 of 102 timed out.
A small batch counted as sent while it was still in the stream's buffer, and the bound on streams ignored the limit of an unmeasured link. With both corrected, that load was in time in one run.
At 100 kbit/s it is still late.
