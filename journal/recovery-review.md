# What an independent reader found in the recovery's decision

## Problem

[The decision function](recovery-verdicts.md) passed its exhaustive check. A reader then found seven faults, all in what feeds the function, and all outside that check.

| Fault | Change |
|---|---|
| `84893f1` displaced versions without listing them, so the upgrade took them for ended. | Below a record that such a ledger adopted from a label, absence proves nothing. That also holds before the upgrade, and for its merge pages. |
| A survivor that missed a generation dropped its horizons and tombstones, and served refused and deleted versions. | It keeps all its evidence, and only lowers "obsolete" to "withheld". Other survivors of its generation are merged alike. |
| A deposed leader's delete wiped the only copy, and left obsolete versions in the list. | An unconfirmed delete withholds, through the decision function. |
| The delete of a created name wiped an unasked peer's document. | It withholds. |
| The copy of an interrupted evacuation was neither adopted nor evacuated. | Its version's generation counts. The ledger notes its transfer as undecided, so it makes no other copy obsolete. |
| A corrupt kept copy made an intact one obsolete. | Its holder reports the damage, and the other copy is rescued as a spare. |

## Options

Most of these are one kind: evidence that is too weak to wipe and too strong to ignore. Two limits beside each tombstone express it, and merge by their maximum.

- Ignoring the deletes of a lower term would serve the deposed leader's document. It needs terms in merge pages, and leaves the case of a single survivor. Not built.
  The cost of withholding is that an acknowledged delete of the last moments leaves a kept copy.
- Rescuing the copy of an interrupted evacuation, instead of adopting it, would race with the end of the recovery. The document would then be kept and not served. Not built.

## Checks

The exhaustive check now has deletes that never committed and aborted handoffs. Each sequence of up to two findings continues in eight ways: with or without a store and a delete,
a finish, and a missed generation, before a second recovery. That makes 1,007,528 sequences by default. Discards, several merge pages and old ledgers have only scripted tests.

The simulator's oracle again protects the predecessor of a lost adoption. It counts a lost copy as another copy only if that generation verified it.
It fails if a group keeps or moves a version whose end it or its origin saw, and excuses "not found" only for the copy of an unasked peer.

## A recorded version that no salvage found

One revocation seed paused the witnesses, the holder and the receiver during a `Commit`. They resumed cut off after the recovery, committed that store, and wiped the version that the rebuilt record names.
The salvage brought the new version, which the finished group kept. The result equals that of a commit just before the pause.
Those peers cannot tell a revocation from a split, and postponing their wipes would leave replaced copies on the smaller side of every split, so the system is unchanged.
The check was wrong. It now accepts a missing version only if the superseded generation committed its unanswered delete, or a successor that an unrevoked peer now keeps intact.

## Leads from a reading of the history IDs

| Lead | Result |
|---|---|
| `MayChangeRecords` ignored `AssumesFork`. | A quorum read could serve a document whose refusal had committed and was not yet applied. It now counts as a conflict: `TestAssumedForkConflictsWithAReadOfAKeptObject`. |
| A merge ignores the history of an equally fresh survivor. | If that history differs, [it wiped a store](bugs/freshest-history-vouches-for-another.md), as did a less fresh one. If only the other survivor knows its history IDs, they are still ignored, and [an obsolete copy can be kept](bugs/unknown-history-keeps-deleted-copies.md). An equal last term and index do not show equal logs after a restore, so they must not vouch for the first survivor's silence. |
| A wipe is confirmed between `ListCopies` and `Adopt`. | [A needless refusal](bugs/confirmed-wipe-shows-a-fork.md), fixed. |
| A store commits only in part. | [A needless refusal](bugs/partly-committed-store-shows-a-fork.md), open. |
