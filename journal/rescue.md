# Rescue of the last intact copy

The rules on orphaned copies are superseded by [recovery-verdicts.md](recovery-verdicts.md).

## Problem

Every copy that was neither current nor pending was obsolete. On real processes that destroyed the last intact copy in four ways: a sender
that had crashed before its wipe returned after the receiver's copy was reported corrupt; a recovery adopted the corrupt one of two copies;
a label without bytes outranked the readable version before it; and a holder answered a recovery with its `copies/` unmounted.

## Options

| Option | Result |
|---|---|
| Make the spare current in one log entry | The model breaks `currentCopyIsDurable` with 3 transfers (`WEAKEN_RESCUE_WITHOUT_TRANSFER`): an earlier "obsolete" can still be in flight. Nobody has verified the bytes either. |
| Let a recovery read both copies before it adopts one | Not built. It fails when the two holders answer different runs. |
| Let the spare's holder prepare an ordinary handoff | Chosen. One flag in `PrepareHandoff`, which keeps the result of stored entries. "Obsolete" stays final, and the commit checks the digest. |

An adopted copy counts as unverified until its first handoff, so the same rule covers two copies in a recovery. It also lets a holder
that slept through a recovery evacuate without another run, if a survivor records its version.

The model has no violation with 3 peers, 3 transfers and 2 corrupt copies (694,731 states), nor with 2 peers, 4 transfers and 1 (9,367,029 states, run once).

To tell a deleted copy from one that it never saw, a finished recovery keeps what its survivor knew, and at most one tombstone per recovered object.

## An unapplied delete of an unapplied store

Applying the survivor's whole tail to a scratch ledger, and deleting what that deletes, looked sufficient. It can wipe an acknowledged document:
a deposed leader may hold a commit and a delete that the real leader ordered the other way. Instead a leader appends a delete only after
it has applied the position in the delete's token. A delete in any log therefore proves that log committed up to that position.

## What went wrong on the way

- After a rescue the replaced holder kept its copy until its next sweep, because it had no part in the transfer. Three recovery scripts caught it. The commit now lists that copy for wiping.
- Scheduling the next check of an orphaned copy made the statuses of its batch look outdated, so its neighbours never rotated. One of 1,000 recovery seeds caught it.
- Rescue made three mutations harmless in their scripts, which now assert the rule directly or mutate both of its branches.
- A corrupt copy that was replaced, and then kept again because its replacement was corrupt too, blocked the confirmation of other wipes. Exempting it in the checker only hid that until a later seed.
- A review found that a closed group let a former sender wipe the last copy after its receiver was revoked. The leader used the lookup of reads, which a closed group refuses,
  and took the refusal for an absent record. No seed had found it. `TestClosedGroupKeepsLastCopyOfRevokedHolder` loses the object on the earlier code.
