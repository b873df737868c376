# Client

The machine (32 cores) was shared and overloaded during these runs, so each wall time comes with the load average.
CPU time and memory are the more reliable figures. All peers were on loopback.

## Buckets

A marker object written by the first `put` would cost every `custody put` process a lookup, make it depend on a second
group, and add an object that is no document to `inspect` and `audit`. Instead a bucket exists while it has a document or
a marker, and only S3 calls write markers. All markers have IDs at the start of group 0, so one page counts them. The price:
a bucket that only the CLI has used disappears with its last document, and the first `HeadBucket` asks every group.

## Coalescing and idempotency

A store to an idle group starts at once; stores that arrive meanwhile leave together when it ends, or after 50 ms.
With 24 peers and 64 groups at load average 450, one run each:

| Concurrent puts | Puts/s | Puts per transfer |
|---|---|---|
| 1 | 94 | 1.00 |
| 64 | 1,246 | 1.21 |
| 256 | 3,632 | 2.44 |
| 1,024 | 9,649 | 7.65 |

Coalescing helps only when concurrency exceeds the group count. A batch has one request ID, so a caller's token cannot be
that ID. A plain token therefore points at the shared request in memory. A keyed token derives the ID from its key, which
survives a restart of the gateway, and at first gave up coalescing;
[interface-speed.md](interface-speed.md) has the change that restored it, and the batched read.

## Paused peers

A killed peer refuses connections at once, but a paused one would cost the whole stall timeout. A short fixed timeout
would cut off holders that wait for an election. After 0.5 s without progress the client pings the peer, with a timeout of
1.5 s that doubles per failure. A read of a killed holder is refused after 0.8 to 1.0 s, and of a paused one after 5.5 s.

The first version did not update the holder cache after a store. Reading ten overwritten documents whose former holder was
paused took 2 s for each stale entry. Stores and listings now fill the cache, and a cached holder that failed within 30 s is skipped.

## Recovery from a backlog

Reads were unbounded at first: each dialled its own connection and sent its own pings. `custody bench` with 60 peers and
3,000 reads/s was stopped for 11 s with SIGSTOP (load average 105 to 135, one run each):

| | Reads/s in the five 5 s intervals from +25 s | Answered in the run |
|---|---|---|
| Unbounded | 1,412, 218, 36, 112, 700 | 38% |
| 16 pending reads per peer and group, shared pings | 2,642, 4,186, 3,001, 3,002, 2,998 | 72% |

The two changes were not measured separately. The limit also caps one client's reads of one key at 16 per round trip.

## Import and export

Batches are full only if files arrive sorted by group. Import sorts the paths through a temporary file, and compares each
group's files with one listing of that group. It keeps no state file, which could be stale or lost.

| Command | Wall time | Load average | Client CPU | Resident |
|---|---|---|---|---|
| `put`, `get`, `stat`, `history`, `rm`, 3 bytes | 0.03 to 0.08 s | 105 | 0.05 s | 20 MB |
| `put`, 256 MiB | 3.1 s | 104 | 2.2 s | 25 MB |
| `get`, 256 MiB | 1.1 s | 123 | 0.8 s | 19 MB |
| `import`, 200,000 files of 4 KiB, three runs | 20, 46, 31 s | 304, 791, 884 | 22 to 23 s | 334 MB |
| `import`, 1,000,000 files of 6 bytes in one directory | 33 s | 339 | 83 s | 271 MB |
| The same, all unchanged | 7.5 s | 295 | 48 s | 347 MB |
| `ls --json`, 1,200,000 documents | 6.6 s | 273 | 27 s | 107 MB |
| `export`, 1,000,000 files | 323 s | 410 | 447 s | 156 MB |

`export` is the slowest, because each document is its own majority-confirmed read. Filling the holder cache from the
listing removed a lookup that took 6% of its CPU. 256 workers instead of 64 made no difference above the noise
(10.1 to 12.9 s against 7.9 to 17.3 s for 40,000 files). A large gain needs a batched read in the protocol.

## Review

By models that wrote none of the code, before wire version 2.

- A reachable holder was reported as `holder_unreachable` in a split. The holder waits 3 s for its group, and a read's last attempt has 2 s. The client took the silence for a dead peer, although its pings were answered.
  Fix: A stall with answered pings is `no_majority`. A holder whose disk hangs now gets that code too; the message says only what is known.
- Stores with one key could cancel each other until they timed out. A test failed once with "transfer is not pending". A store backed off between its prepare and its stream, and each prepare cancels the other's. Two clients did not repeat it in 12 runs; six clients with a 2 MiB document failed in 4 of 16.
  Fix: After a cancellation the store backs off before it prepares. The six clients then passed 16 of 16, in at most 6.4 s.
- Found correct: The keyed stores, batched reads and shortened commits that were added during the review.
- Found correct by reading only: A write token resolves an attempt in doubt before it sends another. An abandoned write does not fail the rest of its batch.
