# An index by sealed prefix

**Problem.** A listing of one directory made each leader walk all its records in ID order: 11.3 ms for 39,000 records, because each
costs two cache misses. That is 11.5 CPU-seconds among 1,024 groups, for any result. The floor is the result itself. A witness was already at its limit of 450 bytes for a document.

| Option | Bytes for a document | Cost of a store | Result |
|---|---|---|---|
| A B-tree in name order | About 7 | About 17 comparisons through two pointers, on each witness | Estimated, and not built. Pages would also need a new cursor. |
| A tree of interned directories | Saves about 50 if a directory has many documents in one group, and otherwise adds as many | A map lookup | Not built. With 1,024 groups, most directories have one document in a group. |
| **A Bloom filter of directories for each block of names** | 1/64 of its name and attributes, or about 2 | One CRC-32C for each directory of the name | Chosen. The blocks are append-only and already compacted, so nothing is ever removed from a filter. |

`go test ./internal/core/ledger -bench ListOneDirectory`, with 39,000 records in as many directories: **12.6 µs**, against 11.3 ms with the index switched off.
A query with over 1,024 matches in a group still walks in ID order, and then finds a page within a few thousand records.
So does every query while a recovered document has no name. A shallow listing of a large directory reads each record below it, to count the documents of its subdirectories.

The filters put `TestBytesPerRecord` one byte over its limit. The two lengths before each name are now varints, which returns 2 bytes.

## The census of `status`

It stalled a leader for 53 ms at 100,000 protected documents (`-bench ProtectedGroup/CompleteStatus`), three quarters of it in cache misses on records and their histories.

| Option | Judgement |
|---|---|
| Counters | Not built. Each handoff changes which shards share a holder, so every witness would measure a stripe for each moved object: about 4 µs, where a handoff now takes 0.28 µs. The counts also depend on the holders that the caller excludes. |
| A scan in several events | Not built. Its counts would mix moments, and `revoke` decides by them whether a document survives. |
| **Copy each record's holder to a dense array first, in address order** | Chosen: **29 ms**, for 3 MB of garbage. That pass takes 4 ms; half of the rest is misses on the stripes and on that array. |
