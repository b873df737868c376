# Group recovery without wrong answers

The rules on which version supersedes another, and on skipped numbers, are superseded by [recovery-verdicts.md](recovery-verdicts.md).

## Problem

`recover-group` served what it had found as soon as it had found it. The promises page listed the consequences as limits, but they were wrong
answers under default settings: an overwritten version while the newer one's holder was away, and two groups after concurrent runs or a split.
The simulator's scenario avoided both with guards that read the oracle's state.

A review of the code found four more faults, none of them documented.

| Fault | Effect | Fix |
|---|---|---|
| The survivor's knowledge ended at its oldest pending transfer, and a survivor that was itself recovering contributed none. | A deleted or refused copy was adopted although the survivor knew better, contrary to the promises. | The ledger keeps the survivor's applied position, and the pending copies as exceptions. |
| A label without readable bytes was not offered. | The older version was served, or "not found". | `Adopt.LacksBytes` records the version as unrecovered. |
| A nameless record whose holder was revoked counted as a transient failure. | The recovery could never finish. | It is counted and skipped. |
| A second `RecoverGroup` during the founder's first fsync passed the check of the generation. Found by reading; it has no test of its own. | Two routes at one position. | The founder also checks its replica's generation. |

## Options

**What to refuse while peers are away.**

| Option | Why not, or why |
|---|---|
| Adopt nothing until all peers answer one run. | The smallest change. With 12,000 peers no run ever reaches all, and no copy could leave a peer in danger meanwhile. |
| Refuse only the reads of adopted copies, and accept new writes. | Fixes the stale read. But two generations can still both accept writes, so it needs a second protocol round to fence the loser. |
| Refuse all reads and writes, and let copies rotate. **Chosen.** | The same fence that completes the listing stops every earlier generation, so one rule fixes both faults. Rotation and wipes need no trust in the result: a higher version supersedes an adopted one whenever it arrives. |

The cost is availability: the group's share of all names can be neither read nor written until the last peer has answered or is revoked.
The set of asked peers is in the ledger (at most 9 bytes a peer, computed), so each must answer only once.

For an operator who cannot wait, the first idea was an option to finish without the absent peers. Finishing makes their copies obsolete, so it would
destroy documents whose holders were only switched off. `--accept-stale` opens the group and leaves the recovery unfinished.

The refusal is in `Apply`, not at the leader. A leader that refused a repeated delete would hide that its first attempt may have committed.
Stored logs replay unchanged, because only a new founding snapshot sets the flag.

**Unique generations.** Closed generations still rotate copies, so two with one number would create equal transfer IDs.

| Option | Why not, or why |
|---|---|
| A number from the clock or at random. | A position has 24 bits for it, and the order would depend on a clock or on chance. |
| A provisional route as the claim. | Gossip resolves equal positions by digest, so both claims can collect a majority. A failed claim would also stop a living group. |
| A claim in the witness log. | A peer could not report an empty disk while it keeps one. |
| A claim in the directory file, outside gossip. **Chosen.** | The file is already saved for the fence. |

Plain increasing ballots had a side effect: each interrupted run skips a number, and a skipped number discards the survivor's knowledge.
With the survivor's replica ID as the claimant, a repeated run repeats the claim.

**Deletes in the survivor's uncommitted tail.** Applying the whole tail loses data (see the review below). A delete alone is safe in both histories: it committed,
or its client saw an unknown outcome, which may apply late. It removes only the version in the committed state, because later positions may have been reused.

**Refused stores.** Left. The receiver's label is the same before and after the commit. A durable mark would put one more fsync into every store,
and an unmarked copy could still have been committed and read.

**Late evidence of a rollback.** Remembering only the count at which a boot began fails for the commonest case, one backup that is started twice, so a
watermark also has a random boot ID. Comparing on the replica alone fails too, because its new watermark overwrites the evidence at the peer that has it.
That peer therefore compares, and stores the maximum count as proof, which the existing messages spread. A durable list of boots would
also survive a second restart, but every packet would have to carry it.

## Checks

The scenario lost its guards against concurrent founders and reused numbers, and now runs the production `PlanGeneration`. The oracle has three new checks.
Each planted bug restores one fault; the seed is the first of `TestRecoverySeeds` that failed when the check was written.

| Check | Planted bug | First failing seed |
|---|---|---|
| No version below the newest is vouched for. | The group starts open. | 328 |
| A generation has one founder. | A number is granted twice. | 67 |
| The survivor's verdicts "obsolete" stay. | Its applied position is forgotten. | 645 |

Two wrong guesses. Interleaving whole steps of two runs did not catch the second bug in 2,000 seeds, because gossip carries the first route before the
second run continues; the two requests must leave at one instant. And the third check first failed on correct code, in 19 of 4,074 seeds: a second recovery
may adopt any copy of the recorded version, which has the same contents.

After the last change, `scripts/simulate.sh 12000 920001 6 TestRecoverySeeds` passed, with 17,885 lost majorities, 1,238 simultaneous founding requests and
1,716 refused claims. With claims disabled, the real-process test of six concurrent runs found two founders of one generation in 1 of 4 runs.

## Review

By models that wrote none of the code, before wire version 2. "The earlier release" is afdf094.

- **Data loss.** Recovery applied the survivor's uncommitted entries. A deposed leader's tail reuses indexes at which the majority committed a handoff, so the only copy fell below the recovery base and was obsolete.
  Fix: Apply only through the commit index. (`TestRecoveryFromDeposedLeaderIgnoresItsUncommittedEntries`)
  Rejected: keep applying the tail, but compute the base from the committed state. An uncommitted `Commit` that the majority
  replaced by `Abort` still makes the sender's copy obsolete. The chosen fix has a cost: a delete in the survivor's last
  half second may be undone if the holder has not yet wiped.
- **Data loss.** A tombstone outlived its generation. An object that was deleted during one recovery, and stored again in entries that the next survivor lacked, was obsolete.
  Fix: A tombstone holds the lowest version that a later store can have. (`TestSecondRecoveryKeepsObjectStoredAfterItsDelete`)
  Rejected: clear the tombstones at each generation. That revives deleted objects.
- **Two logs in one generation.** If the first founder of a recovery was cut off before its route spread, a second run reused its generation. The first founder returned and recruited its own voters.
  Fix: A peer refuses a seat from a leader that a newer route omits. A sole voter keeps polling, and so deletes itself. (`TestFounderOfAbandonedRecoveryDoesNotFormSecondGroup`)
  Rejected: a random generation number. The two groups would be ordered by chance, and the abandoned one could win.
  Two founders within one gossip delay could still diverge, until the claims of `group-recovery.md`.
- **Lost documents.** After a read error in its listing, a recovery recorded intact copies as unrecovered and finished. No command could adopt them afterwards.
  Fix: A read error is not absence: the copy is adopted, after any readable one. (`TestRecoverGroupAdoptsCopyThatIsListedDuringReadError`)
  Rejected: failing the listing. One bad sector would then keep the group closed for good.
- Left at that time: A recovery that cannot read an adopted object's header, even through a transient error, finishes without its name. The document is readable, but the group's listings stay incomplete.
- Found correct: Recovery: one claim per generation can have a majority, and equal claims name one founder. A peer is recorded as asked only after its copies were offered. Stored logs replay as before.

## What the promise checker found: `rm` of an absent name succeeded during a recovery

A rebuilt group opens once every peer was asked, and finishes after it has restored the names, here 4 s later. In between, a delete
of a name without a record succeeded. That is needed after `--accept-stale`, where the tombstone supersedes a copy on an absent peer,
but the ledger could not tell the two cases apart. No data was affected.

| Option | Judgement |
|---|---|
| Refuse such a delete in every recovering group | A user could not delete a document that is on an absent peer, and stored logs would replay differently. |
| Answer "not found" from the opening on | It also changes which copies are adopted and wiped, for 4 s of availability. |
| **`RecordProgress.IsComplete`; the delete is then refused, as a read of that name is** | Chosen. `TestDeleteWithoutRecordSucceedsOnlyWhileAPeerIsUnasked` fails without it. |

## Review of the changes after the second promise check

A model that wrote none of them read the following commits against the promises and the release afdf094. It ran their ledger,
file and simulator regression tests, but no real peers and no mixed releases.

| Commit | Verdict |
|---|---|
| 7583007 | Accepted. It accepts one more answer, a marked row of a failed listing, which docs/promises.md now describes. A `get`, a `stat`, an unmarked row and a complete listing are judged as before. The table of `ls` still shows such a row without its mark. |
| 4ba8a3a, 3ef9a5d | As strict: they add load and a check. An event stream that ends early is still a violation. |
| f6eb1e8, 4eab655, 27533b0, cb6dcd6, ae6dc55 | No fault found. The earlier release only compares `SnapshotChunk.Index` for equality, and sends no offer of a store. |
| f025354 | At least as strict as the release. |
| 5e70776 | **One narrow loss.** A run adopts a copy with a read error as intact. If the error is permanent, and an absent peer has an intact copy of that version, the ledger judges that copy obsolete, and a later run cannot adopt it. With `LacksBytes`, as before, it could. Reproduced on the ledger. It falls under the documented limit that of two copies the corrupt one can be kept. |
| 56066e6 | No loss found. By reading only: `CreateDirectory` fails after it has created the directory if the parent cannot be opened, which Windows does for writing. A repetition succeeds. |

Both were fixed in 55765f9: a run postpones a copy with a read error while a peer is silent (`TestRecoverGroupPostponesCopyWithReadErrorWhileAPeerIsSilent`), and an unreadable parent is skipped.

## A rebuilt group whose leader has a slow uplink

In a promise check on Mixed links (1236323, seed 92427284, 4 s epoch), a rebuilt group with about 8,000 documents answered almost nothing for 50 s.
The load average was above 300, but three other groups kept working. A follower's witness log has the last 36 s, all in one term, so the group had a leader.
That leader had a 5 Mbit/s uplink, and up to 296 entries were uncommitted.

A caller repeats a command through another witness after 1.5 s or more, and the leader appended each repetition, which delayed the commits further.

| Command | Entries | Repetitions | Bytes | Bytes of repetitions |
|---|---|---|---|---|
| `Adopt` | 35 | 22 | 1,293,599 | 778,646 |
| `PrepareHandoff` | 134 | 32 | 546,060 | 127,961 |
| Others | 501 | 215 | 215,251 | 54,425 |

A repetition here is an entry with the same caller and command as an earlier one.

- A repeated `Adopt` now waits for the pending entry (`TestRepeatedAdoptCommandSharesOneLogEntry`). That avoids at most 38% of these bytes. The gain in time was not measured.
- Other commands are still appended again. Two equal commands can be distinct operations, so each kind needs its own argument.
- Nothing moves leadership away from a slow uplink, and a run still sends up to 64 `Adopt` commands at once.

Meanwhile `recover-group` exited with `group_is_alive`, which callers take as final, because the voters answered its poll and the leader sent no status.
For a generation above 0 that case is now `no_majority` (`TestUnfinishedRecoveryWithoutGroupStatusIsReportedAsNoMajority`).
