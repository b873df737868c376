# Speed of S3, the commands and the Go package

## Problem

At 4 KiB and 100 peers the gateway reached 0.6 to 0.7 of MinIO's GET rate and 0.6 to 1.7 of its PUT rate; the goals are 1 and 2.
An export of a million files took 323 s against 33 s for their import. Writes from boto3 and rclone never shared a transfer.

"Shared" below is the 32-core development machine at a load average of 130 to 430, where only CPU time means much.
"Separate" is a 32-core virtual machine that ran nothing else. [first-release-figures.md](first-release-figures.md) has the final figures.

## Roofline

Cryptography is about 10 µs per 4 KiB, so messages and fsyncs set the limits. A message that wakes an idle process costs
about 100 µs of CPU on these virtual machines (1,400 µs in the peers for the 12 messages of an unshared GET).

| Operation | Cannot be shared | Shared by the requests of one group |
|---|---|---|
| GET | 2 HTTP messages, 2 to and from the holder, 2 between holder and leader | 8 messages of a `ReadIndex` round |
| PUT | 2 HTTP messages | 22 messages and 12 fsyncs, of which 4 are in series |
| Export | Creating and renaming a file | The request and its round |

MinIO's GET is 2 messages and ours is at least 6, because the holder must confirm each read. With 64 requests in flight
a PUT is bound by latency, not CPU: 64 divided by the 8 to 10 ms of one store is 6,400 to 8,000 a second.

## The group count decides what is shared

64 requests over 64 groups share almost nothing. Separate machine, final client except for the overlap below, one run of 2 s each:

| Groups | PUT/s | Peers' CPU per PUT, µs | Per uniform GET, µs |
|---|---|---|---|
| 64 | 1,553 | 10,466 | 1,385 |
| 8 | 4,446 | 2,005 | 982 |
| 4 | 4,555 | 1,106 | 894 |
| 2 | 4,333 | 650 | 764 |
| 1 | 3,874 | 383 | 611 |

This flatters a small archive. With the default 1,024 groups, one gateway's requests share nothing.

## Changes

**Keys per item.** A keyed write used its key as the request ID, so it needed a request of its own. The ledger now keeps the
last 4,096 applied keys beside the request outcomes, and a prepare cancels any pending item with the same key. One window for both would
have halved the promised 4,096 writes. A check at commit alone would let a crashed gateway's transfer commit after its retry had been refused.
Separate machine, one run each, with invocation IDs:

| Groups | PUT/s | Peers' CPU per PUT, µs |
|---|---|---|
| 64 | 1,493 → 1,553 | 11,346 → 10,466 |
| 4 | 3,307 → 4,555 | 4,324 → 1,106 |
| 1 | 3,135 → 3,874 | 2,555 → 383 |

The second figures include the heap headroom and the holder hints below, which save nothing in the peers during a PUT.

**Overlapping stores.** A write waited for the previous transfer of its group to end, and so took up to two store latencies. The next
batch now starts when the previous one is prepared. Batches are smaller, so the peers pay for it. Separate machine, one run each:

| Groups | PUT/s | Peers' CPU per PUT, µs |
|---|---|---|
| 4 | 4,555 → 5,131 | 1,106 → 2,055 |
| 2 | 4,333 → 6,221 | 650 → 994 |
| 1 | 3,874 → 6,023 | 383 → 557 |

The serial queue is `client/write_queue.go` at commit 1b57f9d. A fixed delay of 2 ms instead of 50 ms was tried on the shared machine: it cost
twice the CPU per PUT (817 → 1,618 µs at 1 group, 2,448 → 4,678 µs at 4) and, unlike waiting for the prepare, does not adapt to a slow archive.

**Batched reads.** `BulkReader` groups records by holder and group, and asks for up to 128 at once. The holder sends its ordinary
questions in one event, so they share a write and a round; the witnesses need no new message, and the simulator's read path is the one that runs.
Anything that a batch does not deliver is read alone. Export of 100,000 files on the shared machine, one run each: 32.3 → 9.3 s,
and 55.7 → 34.6 s of client CPU. Creating, writing and renaming files is now 68% of that CPU.
On the separate machine, 200,000 files, alternating clients on one archive: 15.3, 14.5, 14.2 s → 3.2, 3.0, 3.2 s. The new client includes the holder hints below.

Batching the gateway's concurrent GETs in the same way was not built: 64 requests over 100 holders rarely meet.

**Holder hints** from a store or listing expired after 1 s, so the first read of nearly every object paid a lookup (7% of the
export's CPU). They now last an eighth of the epoch. The gain was not measured alone.

**Heap headroom in the gateway (removed).** One run with `GOGC=800` on the shared machine more than doubled the GET rate, so commit aae9026
reserved 64 MiB. That was noise. Separate machine, 1 group, alternating: uniform GET/s 15,081, 16,146, 16,968 with it and 16,125, 16,337, 15,887
without; PUT/s 4,603, 5,590, 6,005 and 5,173, 5,391, 5,566. The published S3 figures were measured with it.

## Wrong guesses

- Every server did about 10,500 GETs a second on the separate machine, MinIO included, which looked like the goal met. The load
  generator's own collector was the limit. With `GOGC=2000` there, MinIO does 30,400 and the gateway 16,100.
- I expected a hot spot in the gateway. Its profile is flat: the scheduler 18%, socket writes 19%, allocation 11%, SigV4 10%.
- Two clients with one key cancel each other's item. I expected the jittered backoff to separate them, but it ran between the prepare and the
  stream, where it kept the item open to cancellation, and a test failed 4 of 16 runs. The backoff now precedes the prepare.

## Not tried

- One log entry per store. The transfer ID is the position of the prepare entry, and every verdict depends on that.
- One fsync on the receiver. The store's rule that a key follows durable bytes would have to go.
