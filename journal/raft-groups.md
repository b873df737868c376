# Raft groups, not a leaderless register

**Problem.** 67,000 custody changes a second must each be recorded by a majority, while 5% of the peers vanish every hour.

| Option | For | Against |
|---|---|---|
| One Raft group per object | Independent failures | About 2.6 KB per replica and 8 messages per heartbeat: 530 GB and 320 million messages a round for 40 million objects. |
| A leaderless compare-and-swap register per object | No elections, compaction or `ReadIndex` | The rate still needs batching by witness set, which recreates groups. Each of about 256 seat changes an hour needs a custom reconfiguration that rescans 39,000 registers. Deletes need tombstone collection, listings a quorum merge, and hot keys have competing proposers. A rolled-back acceptor is as unsafe as a rolled-back replica. No maintained library. |
| **1,024 Raft groups** | A batch is two entries. Reconfiguration, snapshots and linearizable reads come from a tested library. | Elections; a lost majority affects 39,000 objects. |

These figures are from the design study, not from this code. The register was not built.

**How the library is used.** `RawNode` with `AsyncStorageWrites`. With the synchronous `Ready` loop, a replica can send nothing while
its fsync runs, so every `ReadIndex` round and heartbeat would queue behind the disk. The price is that responses must be released in
order after each write, which is `unsyncedResponses` in `witness/replica.go`.

Snapshots are encoded on demand from the ledger, so a snapshot always contains the learner that asked for it. A configuration change
carries the whole member list, which gives every replica the map from replica IDs to peers without a second source of truth.
