# Large entries deposed a leader on a slow uplink (partly open)

- **Found by:** A reading of the code by an independent tester of the core, confirmed on real processes.
- **Symptom:** An `import` of 256 files with names of 200 segments, into one group of 5 witnesses, failed with "no reachable witness majority". The group accepted stores again within 12 s of its end.
- **Cause:** A `PrepareStore` had up to 960 KiB. The leader sends it to four followers, and its heartbeats wait behind it for longer than the election timeout.
- **Fix:** A client limits the items of a batch to 96 KiB.
- **Cost:** More transfers for documents with long names or large metadata. Throughput was not compared.
- **Test:** `TestBatchOfLargeItemsFitsASlowUplink`.

| Uplinks | Stored with 960 KiB | Stored with 96 KiB |
|---|---|---|
| 5 Mbit/s | 256 | Not run |
| 2 Mbit/s | 16, in two runs | 256 |
| 1 Mbit/s | Not run | 0 |

## Concurrent batches

The smaller batches did not suffice at 1 Mbit/s: one needs 2.9 s for four followers, and concurrent ones queue.

- **Second fix:** A notice precedes each large batch on its connection, with the time that it may need. Until the batch arrives, the follower's election timers for that leader stand still, and the leader does not step down. It covers all groups of the two peers.
- **Third fix:** A client repeats a slow `PrepareStore`, and each repetition got another receiver, and so another entry of 96 KiB. A repetition now shares the first entry, or gets its result.
- **Rejected:** A window of uncommitted bytes alone. One batch already outlasts the election timeout, and an unmeasured uplink gives no size for the window before the first burst.
- **Cost:** A leader that fails between a notice and its batch is replaced up to 15 s later, and one that loses its majority then steps down as much later. A follower of `ba9d0474` ignores the notice.
- **Test:** `TestLargeEntriesKeepALeaderOnASlowUplink`, `TestRepeatedLargeStoreHasOneEntry`, `TestLeaderThatFailsDuringALargeBatchIsReplaced`.

Real processes with 1 Mbit/s, one group of five, and names of 200 segments, on a busy machine. Each figure is one run:

| Change | Elections after the first | Stored of 128 | Stored of 256 |
|---|---|---|---|
| None | 2 | 0 | Not run |
| The notice | 0 | 0 | 0 |
| Also sharing an uncommitted entry | 0 | 32 | 0 |
| Also answering from a committed one | 0 | 104, 32 | 48 |

## Open: the writes still time out

All prepares of a burst enter the log before any of their commits, so together they use up each other's timeout. A limit on bytes at the leader would have to grow quickly enough not to slow an import on fast links, and was not built.
`TestKnownIssueLargeEntriesStarveWritesOnASlowUplink`.
