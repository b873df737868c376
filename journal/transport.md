# Transport: MessagePack frames over TLS, with calls in the deterministic core

## Problem

A peer has 0.5% of a core, 40 MB and about 200 connections; a witness leader has some hundreds inbound. Every read waits for
several control round trips. The simulator must run the production timeout and retry logic.

All figures are from one 32-vCPU KVM machine with a load average of about 30 from other work, over loopback. Both ends run in one
process. Absolute times are inflated by that load, so compare only the alternating runs within a table.

## RPC library or frames

An RPC library owns call matching, deadlines and cancellation, with goroutines and real timers. The simulator needs all three
inside the reactor, so the library would only carry one-way messages. It would also put bulk data and consensus messages on
one TCP connection, unless it is given two.

A scratch program compared `reactor.Call` of `Ping` through `eventloop.Host` with gRPC 1.85.0 (unary health check, default
options), under the same TLS configuration. 2 cores, 3 alternating runs, both ends together:

| | Frames | gRPC |
|---|---|---|
| CPU per round trip, 1 caller | 59, 71, 68 µs | 132, 123, 128 µs |
| Latency, 1 caller | 51, 61, 56 µs | 115, 108, 113 µs |
| CPU per round trip, 64 callers | 25, 20, 18 µs | 67, 53, 77 µs |
| Heap and stack per idle connection | 29 KiB | 135 KiB |
| Goroutines per connection | 2 | 8 |

The gRPC memory includes one `ClientConn` for each connection, which is what each destination needs. drpc over yamux and a gRPC
bidirectional stream were not measured. Frames were chosen; the price is that pooling, graceful close and backoff are this project's code.

## No hand-offs on the control path

The goroutine that reads an envelope runs the reactor event under a mutex, releases the mutex, encrypts what the event sent, and
issues one non-blocking write for each destination. A writer goroutine exists only while the kernel refuses bytes or other events have queued more.
Buffers come from pools, and a reader holds none while it waits. A writer goroutine for each connection was not built, so the gain of
this alone is not measured.

## Recovery after a partition

A ping every 50 ms in a private network namespace, with every packet dropped for the stated time. Time from the heal to the first reply, one run each:

| Partition | 1.8 s | 3.6 s | 5 s | 7 s | 10.5 s | 14 s | 16.2 s | 28 s |
|---|---|---|---|---|---|---|---|---|
| TCP defaults | 1.4 | 2.9 | 1.5 | 6.2 | 2.7 | 12.5 | 10.3 | 25.4 |
| `TCP_USER_TIMEOUT` of 6 s, then a new connect every 2 s | 1.4 | 2.7 | 1.3 | 0.3 | 0.8 | 0.3 | 0.2 | 0.6 |

The option counts only time without an acknowledgement, so a slow link keeps its connection. Linux also applies it to a closed receive
window, so a data connection suspends it during an upload and relies on the stall timeout.

## Coalescing below TLS: fewer system calls, no measured CPU gain

The guess was that one system call for each 16 KiB record is a large part of the cost of bulk data. One stream, 400 uploads of 3.2 MB:

| | `Stream` (128 KiB for each call) | Plain `crypto/tls` |
|---|---|---|
| `read` and `write` calls, under strace | 25,000 | 152,000 |
| CPU per MB, 2 cores | 2.17, 2.26, 2.10 ms | 2.28, 2.23, 1.68 ms |
| CPU per MB, `GOMAXPROCS=4` | 2.08, 2.12, 2.16 ms | 1.87, 2.25, 2.11 ms |
| Share of `memmove` in the profile | 12% | 5% |

The guess was wrong on loopback: AES-GCM is 40% of both profiles, and three more copies use up what the system calls save. The layer
stays because the control path needs it to write without blocking, and because it merges a header and small objects into one write.
A real network interface was not measured. Encrypting large writes straight from the caller's slice would remove one of the copies.

## Closing without failing calls

Closing an idle connection races with a request from the other side. Each side therefore first routes new requests elsewhere,
says goodbye once its own calls are answered, and keeps answering until both have said it. `TestConstantEvictionFailsNoCall`
runs this with a limit of one outbound connection.

A pooled data connection may be dead without a sign. Checking it before each exchange would add a round trip to every read. A stream
instead keeps its bytes until the first byte of the reply, and repeats them on a new connection if the old one fails. An upload
above 128 KiB cannot keep them all, so it sends a probe with the first 128 KiB and waits one round trip for the echo.

## Certificates

A certificate is valid from 1969, so only a forward clock step past its expiry stops a peer. Issuing one took 0.24 ms
(`BenchmarkIssue`), which is 3 s for 12,000 on one core. The key exchange is Go's default, X25519MLKEM768. Session resumption is off:
connections are pooled, and with 12,000 peers a second handshake with the same peer is rare.

## Review

By models that wrote none of the code, before wire version 2.

- Left at that time: Decoding can allocate about 200 times a message's size (computed: an empty `Record` is one byte).
- Found correct: TLS: `VerifyConnection` replaces chain and host name checks on both sides, and there is no resumption to bypass it.
- Found correct: About 5,500 requests with empty and extreme fields, to witnesses and a holder, crashed no peer.
- Found correct: Access: each new message has a rule, tested for each role and path, and for revoked and foreign certificates.
- Found correct by reading only: TLS verifies issuer, expiry, ID and role, without session resumption. A renewal keeps the subject and key.
