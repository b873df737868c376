# Independent review of the core

The review was made by a model that wrote none of the code. It read every package from `protocol` to `peer`, the storage packages, and the
parts of etcd raft v3.7.0 that they rely on (`raft.go`, `rawnode.go`, `read_only.go`).

## Faults found

Each was first suspected from reading. The tests of all but fault 4 were also run without the fix, and failed.

| | Fault | Fix | Test |
|---|---|---|---|
| 1 | **Data loss.** Recovery applied the survivor's uncommitted entries. A deposed leader's tail reuses indexes at which the majority committed a handoff, so the only copy fell below the recovery base and was obsolete. | Apply only through the commit index. | `TestRecoveryFromDeposedLeaderIgnoresItsUncommittedEntries` |
| 2 | **Data loss.** A tombstone outlived its generation. An object that was deleted during one recovery, and stored again in entries that the next survivor lacked, was obsolete. | A tombstone holds the lowest version that a later store can have. | `TestSecondRecoveryKeepsObjectStoredAfterItsDelete` |
| 3 | **Two logs in one generation.** If the first founder of a recovery was cut off before its route spread, a second run reused its generation. The first founder returned and recruited its own voters. | A peer refuses a seat from a leader that a newer route omits. A sole voter keeps polling, and so deletes itself. | `TestFounderOfAbandonedRecoveryDoesNotFormSecondGroup` |
| 4 | **Loss of whole groups.** A peer deleted a witness log that passed its checksums but did not replay. A downgrade or a replay bug hits every replica alike. | Refuse to start. | `TestPeerKeepsAnIntactWitnessLogThatItCannotInterpret` |
| 5 | **Access.** Any peer could send Raft messages, snapshots and watermarks to any replica, and one message retired it. | Accept only peers in the replica's or the directory's route. | `TestOnlyWitnessesActOnAReplica` |
| 6 | **Stalled handoff.** One transient read error marked a copy as damaged until the peer restarted. | The sweep reads damaged copies again. | `TestCopyMovesAgainAfterTransientReadError` |
| 7 | **Data loss.** After a failed wipe the store still listed the copy as intact, although its key was overwritten. A recovery could adopt it, which makes the other copies obsolete. | List it as missing. | `TestCopyIsListedAsMissingAfterItsWipeFailed` |

Four of the seven need a recovery, which the random simulator runs never start. Only scripts cover it.

## Options that were rejected

- Fault 1: keep applying the tail, but compute the base from the committed state. An uncommitted `Commit` that the majority
  replaced by `Abort` still makes the sender's copy obsolete. The chosen fix has a cost: a delete in the survivor's last
  half second may be undone if the holder has not yet wiped.
- Fault 2: clear the tombstones at each generation. That revives deleted objects.
- Fault 3: a random generation number. The two groups would be ordered by chance, and the abandoned one could win.
  Two founders that both run within one gossip delay can still diverge.
- Fault 5: let monitors check the sender too. A monitor with a stale route would drop evidence of a rollback.
- Carry the sender in `Commit` and `Abort`, so that a false stream cannot fail another's transfer. It would still occupy the
  transfer's ID at the receiver. It needs a lying peer and changes no custody, so the threat model lists it.

## Checked and found correct

- Raft: responses wait for the fsync of their own and all earlier writes; a commit index alone needs no fsync (`MustSync`);
  the early apply takes only committed normal entries; each configuration change is applied once, and Raft turns an overlapping one
  into an empty entry; every snapshot is reported; read contexts are unique per term; an empty replica never restarts.
- TLS: `VerifyConnection` replaces chain and host name checks on both sides, and there is no resumption to bypass it.
- fsync: a failure fails every writer that shared it, a retry rewrites the same sectors, and caches are dropped on opening.
- The keyed stores, batched reads and shortened commits that were added during the review.
- About 5,500 requests with empty and extreme fields, to witnesses and a holder, crashed no peer.

## Known and left

- A recovery serves an older version if the holder of the newer one is away and the older copy was never wiped.
- A peer acknowledges an order about 50 ms before it is on its disk. The first archive fixture lost its pause that way.
- Decoding can allocate about 200 times a message's size (computed: an empty `Record` is one byte).
- A partly received snapshot stays in memory until the next one.
- Labels are validated in both `holder` and `blobstore`, because the simulator replaces the latter.

## Tests that were changed after they were written

| Commit | Change | Finding |
|---|---|---|
| fd0ea5e | The shards' copy count is taken in a round without handoffs. | As strict. The count is still exact, a round repeats only on evidence of a handoff, and record counts and exit codes are checked in every round. |
| 44502e9 | Three assertions expect "unreachable" for a revoked peer. | They follow an intended change, but any connection failure has that code. They now also require the cause. |
| 9da35cf | The hot key gets twice the writers, but 5 reads instead of 10. | The reads are 10 again, and pass. |
| 9da35cf, 565961f | The oracle checks more wipes and counts unfinished writes as unknown; convergence needs the newest route. It skips unrecovered records, and unfinished reads. | Stricter or necessary. No seed or limit changed. |
| 208725a | The dashboard test waits for "disk empty". | The page shows it exactly when progress is 1, the old condition. |
| 7fadffa | The history workload has a client timeout of 1 s. | The checker is unchanged, and now also sees unknown outcomes. |
| 3ee8f70 | A duplicate helper was removed. | The same checks. |
