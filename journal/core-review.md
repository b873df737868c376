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

Four of the seven need a recovery, which the random simulator runs did not start at that time.

## Options that were rejected

- Fault 1: keep applying the tail, but compute the base from the committed state. An uncommitted `Commit` that the majority
  replaced by `Abort` still makes the sender's copy obsolete. The chosen fix has a cost: a delete in the survivor's last
  half second may be undone if the holder has not yet wiped.
- Fault 2: clear the tombstones at each generation. That revives deleted objects.
- Fault 3: a random generation number. The two groups would be ordered by chance, and the abandoned one could win.
  Two founders within one gossip delay could still diverge, until the claims of `group-recovery.md`.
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

This list covers both reviews.

- A recovery that cannot read an adopted object's header, even through a transient error, finishes without its name. The document is readable, but the group's listings stay incomplete.
- While one copy has a read error, the audit counts all copies of its holder as stranded, until a handoff or read records that copy as corrupt.
- A follower takes its own pause for a late leader. If the leader then freezes within 30 s, that follower waits up to 15 s longer.
- `recover-group` cannot resume under a leader of the earlier release, and reports that only at its timeout. For seconds after a witness is upgraded, it may still be refused.
- Any peer can send the `Offer` of a store, and any writer can name a leader in its stream header. Both only steer preferences.
- An emptied peer cannot rejoin if its address has changed and all of its 40 contacts are gone.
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

# Second review

Another model that wrote none of the code read every change from 5b0ad5d on. "The earlier release" is afdf094. It also ran real processes of both binaries together,
with a test that is not in the repository because it needs the earlier binary.

## Faults found

Each test failed without its fix.

| | Fault | Fix | Test |
|---|---|---|---|
| 8 | **Divergent replica.** A lookup during the encoding moves a record forward, so two snapshots of one index can differ. A delayed last chunk of the first completed the second, to a ledger that lacked a record. As a leader, that replica would call the only copy obsolete. | Chunks name their encoding by a random ID. It uses the field `Index`, so that a receiver of the earlier release checks it too. | `TestDelayedChunkDoesNotCompleteAnotherSnapshotOfItsIndex` |
| 9 | **Lost documents.** After a read error in its listing, a recovery recorded intact copies as unrecovered and finished. No command could adopt them afterwards. | A read error is not absence: the copy is adopted, after any readable one. | `TestRecoverGroupAdoptsCopyThatIsListedDuringReadError` |
| 10 | **Crash in an upgrade.** Resuming a recovery that the earlier release had begun put `RecordProgress` in the log. A follower of that release panicked on it. | The leader refuses while a member's watermark names no boot. | `TestLeaderProposesNoRecoveryCommandThatAWitnessCannotApply` |
| 11 | **Lost names.** The earlier `recover-group` finished a closed group, in which it saw no record to name. The listing of its 300 documents stayed incomplete. | A closed group refuses `FinishRecovery`. | `TestClosedGroupRefusesToFinishItsRecovery` |
| 12 | **Refused rotation in an upgrade.** A holder of the earlier release reserved capacity for 10 s for each offer of a store. At 200 stores a second, six such peers of twelve held 85 of 5,000 objects. | The count moved to a new field, so that release answers "invalid", which counts as an acceptance. The six then held 2,655. | `TestStoreReservesNothingOnAPeerOfAnEarlierRelease` |
| 13 | **False violation.** The audit reported a copy with a read error as missing. | The holder answers with an error, so the audit asks again and is then incomplete. | `TestAuditDoesNotReportCopyAsMissingDuringReadError` |

Rejected for fault 9: failing the listing. One bad sector would then keep the group closed for good.

## Checked and found correct

- Durability: `blobstore` and `logstore` changed only names. Responses still wait for their fsync, and the delayed fsync of followers was removed again.
- `ReadIndex`: a withheld heartbeat is only a delayed one, and each follower gets one at least every 100 ms of reads.
- Encoder: every change of a record follows `findObject` or `beginEpoch`, recovery commands included. The cursor's shortcut changes no record, and `BeginGeneration` ends the leadership first.
- Watermarks: the ranges of an intact disk's boots cannot overlap, and the earlier release only removes the boot, which disables the comparison.
- Recovery: one claim per generation can have a majority, and equal claims name one founder. A peer is recorded as asked only after its copies were offered. Stored logs replay as before.
- An emptied peer's file keeps all orders, routes and claims. The replaced file is overwritten only after the rename is durable.
- Access: each new message has a rule, tested for each role and path, and for revoked and foreign certificates.
- No released fixture changed. The earlier decoder skips appended fields.
- A rolling upgrade of 12 peers under load from both clients, with four evacuations and a downgrade of six peers: 54,097 linearizable operations, no failed write,
  no retired replica, and clean audits from both binaries. A recovery that the earlier release began was finished by this one.

## Tests that were changed after they were written

| Commit | Change | Finding |
|---|---|---|
| b56f84e | `bench` repeats a refused read-back. | **More lenient**: a first refusal no longer failed the run. It does again, and the repetition only verifies contents. Its test reached the repetition in 5 of 8 runs, and now did in 4 of 4. |
| 3f2d133, 8eec731 | The abandoned founder gets a claim, and recruits for 20 s before it polls. | Stricter. The assertions are the same; only the new check of founders is reset. |
| e2894e4, 8edda6d | A pause waits until every thread has stopped. | As strict. The fault is the same, and no limit changed. |
| 3f2d133 | The recovery scenario lost two guards. It requires a lost majority only with `--accept-stale`. | Stricter. The remaining guard is the documented condition of P4. |
| 5b0ad5d | Convergence accepts an unrecovered record. | Necessary. It applies only if the copy was destroyed or deleted, and a new check requires every other copy to be adopted. |
| c9c7f2e | An order's confirmation has 30 s. | A timeout of the product, which now includes an fsync. Three confirmations are still required, and no test's limit changed. |
| 069aa5e | `Offer` may use two paths. | As strict. Other roles are still denied on both. |
| 4960b11, 7583007 | The promise checker compares epochs separately after a group's loss, and takes an unconfirmed row of a failed listing as a refusal. | As strict before the loss, which has its own final state. |
| Several | Shared assertions, shared sleeps, one copy of each recorded value, removed breakpoints that no test armed. | The same checks. |
