# One function decides every wipe

## Problem

The ledger gave a copy a status, and seven passes then rewrote it: five in the leader, and two in the holder. Their order mattered and was written nowhere.
One of them proposed a log entry while it computed an answer that might be discarded. No test could state "a wipe needs X" for all cases, and one case was wrong:
[restored witnesses aborted a handoff that had committed](bugs/restore-during-a-handoff-wipes-its-copy.md), and its receiver wiped the only copy.

## The function

`retention.DecideCopyAction` takes a status and 18 booleans, and returns an action and a reason. The leader and the holder each call it with the facts that they know, because
neither knows the other's. A fact that is false is no objection, so a copy is wiped only if both calls say so. The leader's side effects depend only on the reason.
The test enumerates the fields by reflection: 2,359,296 combinations take 0.2 s, and a new fact is covered without a change.

Moving the ledger's own status into the function was rejected. It depends on maps of versions, and `Apply` needs the same predicates to admit a rescue.

## Comparison with the former passes

A build overlay ran the leader's five passes beside the function on every check of the simulator (`-short`, without the tests of scale and bandwidth; 492 tests).
The holder's two passes moved unchanged, and were not compared.

| Of 688,000 checks | Statuses |
|---|---|
| Equal | 2,017,253 |
| Obsolete before, unknown now: the copy of an aborted handoff, until its sender has verified its own | 580 |
| Obsolete before, spare now: the same after 10 s without that proof | 10 |
| Any other difference in a status, in the evidence of a rollback, or in the need for a majority | 0 |

Two differences exist that no run reached. A later handoff of a kept version now counts as a successor, like that of a recorded one.
And the pass that withheld a wipe from a holder without digests is gone: every holder since `c229af4` discards an answer to a check that lacked them.

## The copy of an aborted handoff

A restored ledger cannot tell a handoff that never committed from one whose commit it has lost. In both it lists the sender's copy, but only in the first does that copy exist.

| Option | Result |
|---|---|
| Wipe, as before | Loses the document in the second case. |
| Wipe once the sender has read its copy | Safe. But beside an absent sender the receiver keeps its copy for good, and cannot become safe. |
| After a timeout, record the sender's copy as missing, which admits a rescue | Not built. It needs no new format, but reports an intact document as lost. |
| After a timeout, admit the rescue only for a receiver in danger | Not built. Any other receiver would keep a duplicate of a document that nobody can read. |
| After 10 s, admit the rescue for any receiver | Chosen. The leader names the copies in `PrepareHandoff.AbortedIndexes`, so a peer cannot admit itself. |

The price is the old test's claim that one copy remains while the sender is off. No rule can keep that and the document. The second copy is now on the absent sender, as after any handoff whose sender stops before its wipe.
The first version also waited for proof after a failed write of the keys. That receiver then tried to rescue a copy that it never had, and could not become safe. The seeds of `-short` missed that, and seed 384 of `TestSeeds` found it.
Such a receiver has sent no commit, so its check now says so, and the copy is obsolete at once.
A group below format version 1 only keeps the copy, because a witness of `c229af4` would refuse the rescue and diverge.

## A store has no other copy

No proof can exist for a store, but none is needed. The two executions differ only in what the client was told: "stored", or "outcome unknown". A commit is right in both.
So a receiver that finds its store pending reads it back and commits it, where it used to abort. That alone failed its test, because the leader's probe aborted the store during the read-back, or before the receiver had started.
The receiver now claims such a store, and a leader aborts no store of an unreachable receiver within 60 s of a common reboot.
That wait was first 15 minutes. Seed 636 of `TestSeeds` then failed: the store of a destroyed receiver stayed pending for longer than the 90 s in which every abandoned transfer must end.

A receiver that returns later still loses the store. Never aborting would close that, but a store of unknown outcome could then appear months after its name was found absent or deleted, and it would hold one of the group's 768 slots meanwhile.
