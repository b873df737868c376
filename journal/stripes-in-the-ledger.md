# Stripes in the ledger

## Problem

Parity adds a record and a key for each document, rules on every delete, and a second thing that a recovery can lose. A handoff had to stay as cheap as before,
the planner must not read 100,000 records each tick, and a witness should need at most 450 resident bytes for a document.

## Design

- **The records notify the stripes.** A version ends in a delete, an overwrite, an adoption and a merge. One observer on the record table erases its keys in all four,
  where a call in each command would have missed the next one. An ordinary handoff notifies nobody.
- **Each stripe caches its health** as bit sets of slots, and one bit for each record marks the documents in no stripe. The planner reads only those.
- **A derivation attaches to a record as a handoff does.** The existing cancellation by a store or delete therefore covers rebuilds.
- **The ledger knows which holders are lost, not only missing.** With missing alone it could not tell a stripe that waits for sleepers, whose deletes must wait too,
  from one that will never decode, whose deletes would wait for good.
- **A store has only its excess items refused.** The first version refused the whole request. Stores of different callers share a batch, and a batch that overwrote
  seven members of a complete stripe could never have passed. Members that the same request overwrites do not count as needing their stripe, or every repeated import would wait for fills.
  If such a request commits only in part, the others can be left with fewer than two spares until the next fill.
- **A former holder is a count.** It confirms by having no document from before the last rebuild beyond those that the leader lists. Comparing numbers instead of
  a list would confirm wrongly if the holder handed recorded copies off meanwhile. Keeping these copies on the list of unconfirmed wipes too made the leader dial each dead holder every 2 s.
- **Erased keys leave the log within an hour.** The position of the last erasure is in the snapshot, because a follower that installs one has not applied the delete, but still has the key in its file.
  Ten minutes would have meant about twelve times the checkpoints of a full group (arithmetic, not measured).

## Recovery

A stripe's ID is random and its columns never change, so what any survivor knows of it is true, committed or not. A recovery unites all of it, and needs none of the
rules for versions. Each stripe travels with its member of the highest ID, and so follows the records that it depends on.

Consent marks the decodable unrecovered records as missing, once. A flag that stayed in the ledger would have needed a case in every read, listing and plan, and would also have covered
documents that the administrator had not been told of.

Keeping parity without a stripe as a placeholder record was rejected, because the planner would have had to know such stripes. A row whose stripe arrives after its holder
was listed is rescued by that holder instead. If the late survivor had missed that row's derivation, the row is wiped and must be filled again.

Two mistakes that a review found: the removal of the last row on an encoder left its stripe unestablished, and a recovery withheld a document for an unconfirmed delete that the ledger had postponed.

## Cost

`go test ./internal/core/ledger -v -run BytesPerProtected -bench ProtectedGroup`: 100,000 documents, whose stripes have members in random order, on a loaded machine.

| | First | Now | Change |
|---|---|---|---|
| Heap for a document; 228 B without parity | 425 B | 404 B | Records of 104 instead of 112 bytes, and stripes of 448 instead of 480 |
| Marking or unmarking a holder | 43 ms | 6 ms | Scan the records in address order, and update only that holder's stripes |
| Status | 72 ms | 45 to 66 ms | It reads every shard, because handoffs change which shards share a holder |
| The stripes of a snapshot, in one event | | 27 ms | 239 B for each document in all |
| One handoff of every document | | 0.28 µs each | 0.36 µs in a ledger without stripes |

`scripts/measure-witness.sh memory ./custody 100000 10m`, less the result for 1,000, in resident bytes for each document:

| | Bytes |
|---|---|
| 60 s after the load | 480, 482, 484 |
| Pages allocated eight at a time, 180 s after the load | **451, 459, 462** |
| Also a lowest `GOGC` of 5 instead of 10; not kept | 448, 452, 458, which is within the noise of the result for 1,000 |

The target is missed by up to 3%. Larger allocations saved 2.2 MB of spans in use and their metadata; the rest of that step is the later sample.
The first measurement gave 356, because the script took the group's monitors for witnesses. Sharing directories in memory, which [compact-ledger.md](compact-ledger.md) rejects, would save up to 25 bytes.
A cache of the status was not built: the dashboard needs counts by holder, which each handoff changes.
