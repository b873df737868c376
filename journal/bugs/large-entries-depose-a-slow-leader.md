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

## Open: concurrent batches

The smaller batches do not suffice at 1 Mbit/s. By reading, concurrent ones still queue the same bytes, because a leader admits proposals by their number, and not by their size and its uplink.
`TestKnownIssueLargeEntriesDeposeALeaderOnASlowUplink`.
