# Making a store cheaper

**Partly superseded** by [fewer-mechanisms.md](fewer-mechanisms.md): no append is withheld any more.

## Problem

A small store was 12 fsyncs: two entries on five witnesses, and the receiver's bytes and keys. [s3-small-objects.md](s3-small-objects.md)
has the roofline: twice MinIO's rate on one shared disk allows six. That goal is still missed.

Unless stated otherwise, figures are from an otherwise idle 32-vCPU AMD EPYC guest with 100 peers and 64 groups, in three alternating rounds.
"Before" is the same commit with the change disabled.

## Fsyncs

| Option | Fsyncs | S3 PUT/s at 4 KiB, 64 in flight | Result |
|---|---|---|---|
| Before | 12.0 | 2,100, 2,127, 2,393 | |
| The slowest two followers get `PrepareStore` with the `Commit` | 10.1 | 1,736, 2,261, 2,411 | Kept. It also saves four messages. The gain in the rate is within the noise; the host was busy in the first round. |
| In a busy group they get both entries up to 100 ms late (`a6ebc63`) | About 8.5, computed | 2,374, 2,797, 2,546 | Not kept. An acknowledged write stays on three disks for longer, which widens the rollback that cannot be detected. |

The counts are from `strace -f -e trace=fdatasync custody dev --peers 12 --groups 4`, for three runs of 100 PUTs in turn: 1,200, 1,199 and 1,200
before, and 1,007, 1,011 and 1,006 after. `PrepareHandoff` could be deferred likewise, which was not tried.

The first version timed every entry to choose its fallback delay. With a slow disk on the leader, each fallback would have lengthened the next.
Only entries that go to all followers are timed now, and they alone decide which followers are spare.

## One entry

Neither design was modelled or built.

- **Reply before the prepare commits.** After an election its position can return as another transfer's ID. Two copies would then have one identity,
  and a recovery could adopt an unacknowledged version above an acknowledged one.
- **Hand out transfer IDs that an earlier entry reserved.** That leaves 7 fsyncs and saves a round trip. But a leader without a majority would start streams,
  so stores that are refused today would end with "outcome unknown". Versions would also follow the order of reservation, which deletes and recovery rely on.

## The receiver's first call

A simulated store took 1.7 s with two followers paused. Unlike a handoff, a store's stream did not name the leader, so a new receiver sent its `Commit` to a random witness.
It now does.

## Large documents

MD5, the fingerprint and AES ran in turn before the first byte left. Beyond the first MiB the two hashes now run beside the encryption.

| 100 MB, s | Before | After |
|---|---|---|
| `custody put`, twice in each round | 1.25, 1.00, 1.15, 1.00, 1.08, 0.89 | 1.01, 0.80, 0.78, 0.87, 0.96, 0.82 |
| `Client.Put` | 0.99, 1.01, 1.13 | 0.94, 0.85, 0.87 |

The digest is still a second pass, because it covers a header that depends on the whole plaintext.
