# Raft groups, not a leaderless register

**Problem.** 67,000 custody changes a second must each be recorded by a majority, while 5% of the peers vanish every hour.

| Option | For | Against |
|---|---|---|
| One Raft group per object | Independent failures | About 2.6 KB per replica and 8 messages per heartbeat: 530 GB and 320 million messages a round for 40 million objects. |
| A leaderless compare-and-swap register per object | No elections, compaction or `ReadIndex` | The rate still needs batching by witness set, which recreates groups. Each of about 256 seat changes an hour needs a custom reconfiguration that rescans 39,000 registers. Deletes need tombstone collection, listings a quorum merge, and hot keys have competing proposers. A rolled-back acceptor is as unsafe as a rolled-back replica. No maintained library. |
| **1,024 Raft groups** | A batch is two entries. Reconfiguration, snapshots and linearizable reads come from a tested library. | Elections; a lost majority affects 39,000 objects. |

These figures are estimates, not measurements of this code. The register was not built.

**How the library is used.** `RawNode` with `AsyncStorageWrites`. With the synchronous `Ready` loop, a replica can send nothing while
its fsync runs, so every `ReadIndex` round and heartbeat would queue behind the disk. The price is that responses must be released in
order after each write, which is `unsyncedResponses` in `witness/replica.go`.

Snapshots are encoded on demand from the ledger, so a snapshot always contains the learner that asked for it. A configuration change
carries the whole member list, which gives every replica the map from replica IDs to peers without a second source of truth.

## Review

By models that wrote none of the code, before wire version 2. "The earlier release" is afdf094.

- **Access.** Any peer could send Raft messages, snapshots and watermarks to any replica, and one message retired it.
  Fix: Accept only peers in the replica's or the directory's route. (`TestOnlyWitnessesActOnAReplica`)
  Rejected: let monitors check the sender too. A monitor with a stale route would drop evidence of a rollback.
- Rejected: carry the sender in `Commit` and `Abort`, so that a false stream cannot fail another's transfer. It would still occupy the
  transfer's ID at the receiver. It needs a lying peer and changes no custody, so the threat model lists it.
- Found correct: Raft: responses wait for the fsync of their own and all earlier writes; a commit index alone needs no fsync (`MustSync`);
  the early apply takes only committed normal entries; each configuration change is applied once, and Raft turns an overlapping one
  into an empty entry; every snapshot is reported; read contexts are unique per term; an empty replica never restarts.
- Found correct: Watermarks: the ranges of an intact disk's boots cannot overlap, and the earlier release only removes the boot, which disables the comparison.
