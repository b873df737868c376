# S3 gateway

## Problem

Researchers need S3, and the gateway is linked into the binary that 12,000 peers run. Each peer has 40 MB
of resident memory, so a library's package initializers cost something even where it is never used.

## Library

A program that links `net/http`, `crypto/tls` and the library, and never calls it. Memory is one reading after 5 s;
start-up is the median of 60 alternating runs.

| Linked | Modules | Binary | Resident | Of that, anonymous | Goroutines | Start and exit |
|---|---|---|---|---|---|---|
| Neither | 0 | 8.4 MB | 6,816 KiB | 1,472 KiB | 1 | 5.2 ms |
| rclone/gofakes3 0.0.12 | 3 | 9.7 MB | 7,648 KiB | 1,624 KiB | 1 | 5.3 ms |
| versity/versitygw 1.8.0 | 60 | 20.2 MB | 13,700 KiB | 4,000 KiB | 1 | 13.4 ms |

Neither starts a goroutine; timers were not counted separately. versitygw would take 6.7 MiB of each peer's budget,
partly for Kafka and IAM code, and it opens its own listeners. I chose gofakes3 and did not build a gateway on versitygw.

The price is a list of corrections, found by reading the library's source. Each has a test.

| gofakes3 | Correction |
|---|---|
| Ignores the signed SHA-256, chunk signatures, trailers and the checksums of parts | Package `payload` verifies every body |
| Buffers parts in plaintext without a limit, unless the backend takes them | Package `staging` |
| Evaluates write conditions before the write, so an SDK's retry fails its own condition; ignores them on a copy | The handler takes the headers, and the witness group evaluates a version |
| Answers ACL, tag and version calls with fixed data | An allowlist of routes; the rest gets 501 |
| Sends 500 for any code that it does not know, including 403 and 503 codes | The response writer replaces the status |
| Cannot represent the ETag `digest-N` | The response writer sets it, and conditions compare its text in hexadecimal |
| Ignores `Range` on HEAD; rejects a suffix longer than the object | HEAD is routed as GET; ranges are clamped |
| ListParts includes its marker and slices past the end | Answered by the gateway |
| Omits `KeyCount` when it is 0; allows every CORS origin | Corrected in the response |

The review below adds nine more. If this list grows, write the remaining handlers directly and keep only the library's signature and message packages.

## Retries

With `If-Match`, a retry finds the ETag that its own first attempt wrote. Remembering the resolved version fails after a restart of
the gateway. Instead, a request whose ETag does not match is still sent, with its keyed token and a version that cannot exist.
The group answers with the recorded outcome if there is one, and otherwise refuses. This costs a failed conditional PUT one log entry.

In the runs below, keyed writes did not share a transfer; [interface-speed.md](interface-speed.md) has the later work. The load program sends no invocation ID by default, so its PUTs may share one, while those of boto3
and rclone do not. `-invocation-id` selects that case; I have not measured it.

## Listings

A cache with a timeout would hide acknowledged writes, and gathering for each page is quadratic. So a first page always gathers, and
only later pages use the snapshot. One snapshot per query, replaced only by a newer one, also serves v1 markers, which cannot carry an ID.

One run with 1,050,000 keys, 12 peers and 64 groups, at a load average of about 190 on 32 cores: first page 10.3 s, later pages
13 ms (median), all pages 25 s, peak gateway memory 751 MB. The 500 common prefixes of that bucket took 0.21 s.
A 256 MiB multipart upload and its parallel download peaked at 40 MB.

## Speed

`benchmarks/s3/compare.sh`: 4 KiB, 64 requests in flight, 64 groups, MinIO and the gateway alternately, three rounds. Other work kept the
32 cores overloaded throughout, so only the GET ratios mean much, and none of this replaces a run on a quiet machine.

| Run | Load average | Server | PUT/s | Uniform GET/s | Zipf GET/s |
|---|---|---|---|---|---|
| First version, 100 peers | 39 to 81 | MinIO | 704, 596, 897 | 6,531, 6,058, 6,232 | 10,472, 8,857, 4,030 |
| | | custody | 1,200, 1,022, 518 | 3,372, 3,338, 3,030 | 5,072, 5,322, 2,591 |
| Raw socket calls, 100 peers | 208 to 451 | MinIO | 246, 313, 25 | 1,662, 2,097, 2,477 | 1,861, 2,838, 2,294 |
| | | custody | 240, 98, 376 | 1,033, 1,396, 1,423 | 1,332, 1,811, 1,646 |
| Raw socket calls, 12 peers | 451 to 460 | MinIO | 143, 20, 439 | 1,936, 2,109, 1,964 | 2,660, 2,807, 2,265 |
| | | custody | 38, 737, 529 | 1,847, 1,863, 1,368 | 1,660, 1,541, 1,505 |

The goals were MinIO's GET rate and twice its PUT rate. Both are missed.

I expected the S3 library to be the cost. It is not: a GET takes about 0.55 ms of CPU in the gateway and 2.3 ms in the peers, and a PUT
about 1.5 ms and 14 to 18 ms. (The peers' figure includes their idle CPU time, which matters at these low rates.) With 64 requests over 64 groups
little is batched. A GET is about 12 messages and a PUT is two Raft rounds, and nearly each message wakes a sleeping process.
In the peers' profile, context switches are 26 to 32%, and the Go runtime's monitor thread is 20 to 25%.

| Change, alone | Peers' CPU per uniform GET, µs | Per Zipf GET, µs | Kept |
|---|---|---|---|
| `RawSyscall` for non-blocking socket I/O, which does not wake the monitor thread | 2,467, 2,208, 2,239 → 2,012, 1,822, 1,917 | 1,749, 1,623, 1,575 → 1,378, 1,289, 1,159 | Yes |
| ReadIndex heartbeats to 2 of the 4 followers | 3,059, 2,284, 2,264 → 2,151, 1,814, 1,551 | 1,423, 1,398, 1,337 → 1,148, 1,157, 1,188 | No |

The first change also covers the first write of a data stream, which was added after its measurement. The second was a prototype with two fixed
followers. Dropping Raft messages is safe, but a read would wait up to a 500 ms heartbeat when one of the two fails. It needs a
choice of the fastest followers and a short fallback timer. For PUT, the next thing to try is fewer messages and wake-ups per Raft round.

## Review

By models that wrote none of the code, before wire version 2.

- **Data loss.** A copy whose source is in the query, where the JavaScript SDK's presigner puts it, stored an empty object over the destination and answered 200. Object locks and tags there were ignored.
  Fix: `x-amz-*` parameters count as headers. (`TestGatewayIgnoresNoPartOfARequest`)
  Rejected: also take a checksum from the query. SDKs presign that of an empty body, so their uploads would fail.
- **Data loss.** DeleteObjects with a `VersionId` deleted the current version.
  Fix: 501. (`TestGatewayIgnoresNoPartOfARequest`)
- `If-Range` was ignored, so a resumed download could join two versions.
  Fix: The whole object, unless the ETag matches. (`TestGatewayIgnoresNoPartOfARequest`)
  Rejected: also accept a date in `If-Range`. Two versions can share a second.
- A completion ignored `x-amz-mp-object-size`, and a `FULL_OBJECT` checksum whose type only the creation stated.
  Fix: Verify both. (`TestGatewayIgnoresNoPartOfARequest`)
- Read conditions ignored an ETag's part count, and never matched a `CustomETag` that is not hexadecimal.
  Fix: Compare the whole text. (`TestGatewayComparesWholeETags`)
- Of two overlapping attempts of one completion, the second got 404 although the object was stored.
  Fix: One attempt at a time per upload. (`TestGatewayAnswersOverlappingAttemptsOfACompletionAlike`)
- Only the first value of a repeated header was stored.
  Fix: Join the values. (`TestGatewayIgnoresNoPartOfARequest`)
- The copy source `bucket%2Fkey`, which many Go programs send, got 400.
  Fix: Decode before the split. (`TestGatewayIgnoresNoPartOfARequest`)
- A listing of an absent bucket with `max-keys=0` got 200.
  Fix: Confirm the bucket. (`TestGatewayIgnoresNoPartOfARequest`)
- A refused request whose body stalled kept its connection, without authentication. It was still open after 150 s.
  Fix: A read timeout of 1 minute. (`TestServeClosesConnectionWhoseUnreadBodyStalls`)
- Nine of these faults are in the layer around gofakes3, which mostly accepts a field and drops it. The allowlist of routes
  guards paths and parameters, but not bodies or header values. The gateway now corrects nearly every handler of the library.
- `aws s3 cp` between keys above 8 MiB failed on GetObjectTagging, with version 2 of the aws CLI. The call now returns an empty
  set, which is true because writes with tags are refused. The test no longer passes `--copy-props`, so it also runs with version 1.
- Left at that time: A range beyond the end together with a failed `If-Match` gets 416, where RFC 9110 requires 412.
- Left at that time: **ListMultipartUploads** stays 501. `cp`, `mv`, `sync` and `rclone purge` do not need it, and uploads expire. `rclone purge` logs an error about versioning, and succeeds.
- Left at that time: **S3 writes on a slow uplink.** The reply comes after the store, and the AWS tools wait 60 s. Finishing the write after the client has gone would let a
  retry collect the result, but would also apply writes long after their caller gave up. The page tells users to raise the timeout. This was not measured.
- Found correct on a local archive: 500 random listings, v1 and v2, of 208 keys with slashes, `+`, `%`, spaces and non-ASCII characters, with five delimiters, markers and pages of 1, 3 and 50, equal a model.
  Each of those keys also copies correctly.
- Found correct on a local archive: Ranges and suffixes on both sides of each 64 KiB chunk boundary; HEAD with a range; a key of 1,024 slashes; empty parts; `If-None-Match` on a copy and a completion.
- Found correct on a local archive: CR and LF in metadata and in `response-*` overrides add no header.
- Found correct by reading only: SigV4 compares in constant time, covers the query and all `x-amz-*` headers, and checks skew and expiry. Nothing is stored before the body's last check.
- Found correct by reading only: The token table, bucket cache, listing snapshots, staging area and spool are bounded.
