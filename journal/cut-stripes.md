# Cutting the members of a small stripe

## Problem

A stripe has at least four columns, so that no parity object is a copy. With fewer members it had filler columns, and each row was as long as a member.
A document that was written alone took 12 times its size, and with the default of 1,024 groups nearly every single write is alone. The floor for 8 spare shards and a threshold of four rows is 11 quarters, or 3.75 times in all.

## The rule

Each of m < 4 members is cut into 5 − m **pieces**, which are columns of the same Cauchy code. There are no fillers. The table is arithmetic, for members of equal size.

| Members | Pieces of each | Columns | Rows | Stored, with fillers | Stored, cut | Fewest objects that decode a member |
|---|---|---|---|---|---|---|
| 1 | 4 | 4 | 11 | 12 | 3.75 | 4 rows |
| 2 | 3 | 6 | 12 | 6 | 3 | The other member and 3 rows |
| 3 | 2 | 6 | 11 | 4 | 2.83 | The other two and 2 rows |
| 4 | 1 | 4 | 8 | 3 | 3 | The other three and 1 row |

| Rejected | Why |
|---|---|
| Always four columns: halves for two members, and 2 + 1 + 1 for three | The other member and two rows would decode, which is three objects. It also stores more: 3.5 and 4 times. It would have saved two transfers. |
| More pieces for the larger of unequal members | With 3 + 1, the large member and one row give the small one. Separate stripes are as cheap. |
| Contiguous quarters | A digest and a streamed read need the bytes in order, so they would take four passes or the whole document in memory. |
| Counting a member with all its pieces in the ledger | Every measure and its oracle would need weights, for a gain only while that member is available. |
| Only the members' slots in `ColumnSlots`, and no new field | Every count of the needed shards would have had to change. A client of `ba9d0474` would have taken one shard for enough, and called a lost document readable. |

## Decisions

- **The pieces interleave byte by byte.** A range of a row then gives p times that range of the member, so ranges, digests and the encoder's rounds work as before. A read of a lone document transfers its size once instead of four times.
- **A holder is unchanged.** A member is still one column under one key, only p times as long as a row. The requester scales the range, and the grant has that length.
- **The ledger counts a member as one shard.** The decoder takes one row of the matrix from each source, so each set that the ledger counts decodes. `TestEverySetThatTheLedgerCountsDecodes` tries all of them.
  Only the first encoding uses all pieces. `CutSlots` keeps the slots of deleted members, whose pieces remain unknowns.
- **Unequal documents part.** One of 1 MB beside three of 1 KB had 8 MB of parity. A stripe whose parity would exceed 3 times its members is split into the cheapest runs by size. A further row counts as 4 KiB, so tiny documents stay together.
- **No key of a filler is erased,** so a lone write no longer makes each witness rewrite its log.
- **Compaction replaces the stripes with fillers,** because the saving exceeds a tenth. Until then they decode, fill and rebuild as before.

## What changes for an adversary

Without a witness's key, nothing: the rows are combinations of AES-CTR ciphertext. With it, `TestNoPieceFollowsFromFewerThanFourObjects` shows for every set that three objects determine no piece, so no row is a slice of a document.

Three rows of a stripe with fillers were independent of the document. Now each gives one linear equation for every four sealed bytes, as in a stripe of four members. The interleaving also spreads the wrapped content key,
of which three rows leave 12 of 48 bytes open. The four rows together are as large as the document, and no longer four times that.

Recruitment counts a member with its pieces when it asks whether a peer could decode. The first version did so for a lone member too, which gave every holder of a single write the penalty that is meant for an encoder.

## Measurements

24 peers as processes on loopback, shipped defaults, a machine with a load of 50 to 95 on 32 cores. Each run made 20, 20 and 2 sequential `custody put`. Three alternating runs, of one commit with and without cutting:

| Size | Objects over the files' bytes | Allocated blocks over them | Median put, ms |
|---|---|---|---|
| 4 KiB | 13.6 → 4.3 | 33 to 36 → 18 to 19 | 366, 259, 414 → 266, 267, 344 |
| 200 KB | 12.04 → 3.76 | 16.1 to 17.5 → 4.9 to 5.1 | 363, 273, 462 → 338, 321, 285 |
| 20 MB, the slower of two | 12.01 → 3.75 | 12.1 to 13.0 → 4.3 to 4.8 | 3,013, 2,591, 3,756 → 1,271, 1,557, 1,453 |

Over the sealed bytes it is 3.75 for each size; the sealing adds about 560 bytes to a document. A row of 1 KiB still occupies a page, so a lone document of 4 KiB needs at least 13 pages until compaction merges it with others.
The blocks were read 4 s after the last transfer. I did not trace the rest of their excess.

After each run two holders were killed, those of the large documents first, and all 42 documents were read whole and in three random ranges: 168 reads, none wrong.
With a 30 s epoch, `revoke --force` then had them rebuilt within 10 s. At the default epoch some waited for over 80 s, with and without cutting, and were decoded meanwhile.

An archive that `ba9d0474` had written kept 12.00 until `upgrade finalize`. Its stripes decoded and rebuilt, and a minute later it had 3.75 at a 60 s epoch. **A client of `ba9d0474` cannot decode a cut stripe:** it finds no shard of the expected length, and refuses.

For 4 MiB on one core, in three runs: computing 11 rows takes 22 to 28 ms instead of 49 to 59, and decoding 9 to 10 ms instead of 8 to 11.
In the simulator, six writers of 8 MB on disks of 1 MB/s had 22 writes confirmed in 150 s instead of 9. Six failed instead of four, so that known issue remains.

## What remains

The 11 rows of a lone document still have to fit on its encoder, which is 2.75 times its size instead of 11. A stripe of two or three members needs six sources instead of four, and two more transfers.
