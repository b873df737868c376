# A compact ledger

## Problem

A witness needed 520 to 1,100 bytes of memory a record, and its snapshot 254. At 39,000 records, a group's share of full scale, the live heap was 389 bytes
a record in three allocations, all scanned by the collector. A status read every record, and a checkpoint encoded every ledger of the peer, each in one event.

## The least that a record needs

With the benchmark's names: ID 16, digest 32, last name segment 24, attributes 49. Those 121 bytes are hashes or ciphertext. Version, size and epoch need about 5 more.
The other 105 are not a record's own: the transfer, four holders, five times (80 bytes) are equal throughout a batch, and a directory's segment (25) throughout a directory.

## Design

- An object is 104 bytes without pointers, in pages of 32. The B-tree has 8 bytes for it: an ID prefix and an index.
- Objects that moved together share one history. It carries their count and bytes, so a status, and the test for overdue copies, take time for each batch.
  Only if that test finds one does the notifier scan the records, 8,192 in an event.
- Names and attributes are in append-only blocks of 32 KiB that no handoff touches. A block with a quarter of garbage is copied out at once, which bounds the work of one command.
- A version 2 snapshot names each batch and directory once. The dictionaries go by value, so equal states still have equal encodings, and a record may still
  be encoded out of order by the write barrier.
- A checkpoint encodes 128 KiB in an event. Appends to the old log continue, and each replica's record gets the writes made since its snapshot began.

## Each change's gain

`go test ./internal/core/ledger -v -run BytesPerRecord -bench FullScale -cpu 2`. The times are single runs at a load average near 100, so only large ratios count.

| 39,000 records in batches of 277 | Before | After |
|---|---|---|
| Live heap a record; if no two share a batch | 389; 410 B | 231; 350 B |
| Snapshot a record; if no two share a batch | 254; 260 B | 134; 209 B |
| Allocations to decode a snapshot | 119,925 | 4,364 |
| Status | 14.6 ms | 0.06 ms |
| One handoff of every object | 28 ms | 20 ms |
| Encode; decode | 65; 51 ms | 48; 40 ms |

The compact ledger alone left 420 resident bytes a record in one run, because the heap could grow by at least a quarter. The collector no longer scans a ledger, so
a quiet heap above 8 MiB now grows by a tenth: 323 bytes in the same comparison. docs/performance.md has the repeated figures.

## Not built

- **Names and attributes on disk** would save 108 of the 231 bytes. But every `stat`, listing and snapshot would then wait for the disk inside a core that does no I/O.
- **Sharing directories in memory** would save up to 25 bytes with the benchmark's single directory. A real directory is spread over all groups, so only top levels
  repeat, and each lookup would allocate its name.

## What remains in one event

The copy of a finished snapshot into its log record (5 MB), a listing's page of up to 65,536 records, and the two scans of a recovery, which are parts of deterministic commands.
The pages of deleted objects are reused, and return to the system only at a restart.
