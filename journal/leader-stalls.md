# False elections: the leader's snapshot

## Problem

An alert on 2,000 of 12,000 peers needs about 170 transfers of leadership. It caused 955 elections on 100 machines and 500 on 1,000.
**The guess, recorded twice, was that leaders starve and that the election timeout should follow load.** That was the smaller part.

## How it was found

`custody bench --peers 600 --groups 51 --objects 2000000 --epoch 10m --scenario storm` on 6 cores gave 83 elections. Raft's own log showed that followers answered within
milliseconds, while each *new* leader fell silent for 5 s directly after its election. One group did that three times in a row. A scratch watchdog
then printed the stack of every event that held the loop for over 0.5 s. The most frequent was `EncodeSnapshot`, and events lasted up to 8.6 s.

A group that replaces a witness has a learner, and Raft asks for its snapshot inside a step. Encoding 39,000 records took 20 ms on an idle core and allocated 22 MB, and the Raft message copied
the result again. With 1% of a core that is seconds. The next leader then began the same snapshot for the same learner. No test at 100 peers showed it, because there a leader has a core to itself.

## Options

| Option | Result |
|---|---|
| A longer election timeout | It would hide the stall from Raft, but not from the group's reads. |
| Immutable records in a copy-on-write tree, encoded on another goroutine | Not built: one allocation per handoff on five replicas, and a goroutine in the deterministic core. |
| Stop applying entries while encoding in parts | Not built: commands would still wait for the whole ledger. |
| **Encode in parts, with a write barrier** | Chosen. A record that may be about to change is encoded at once. The barrier is in the lookup, so a new command cannot forget it. |

The receiver also decoded each snapshot twice, and then wrote it twice, because it exceeded the first checkpoint threshold. It now does each once, and one decoding takes 19 ms instead of 37.

400 peers with 34 groups and 1,333,200 objects, confined to 4 cores for the storm. One run each, with the watchdog, on a busy machine:

| | Before | After |
|---|---|---|
| Elections | 55 | 5 |
| Seconds to the last empty disk | 29.8 | 25.6 |
| Reads answered in the storm | 89.4% | 93.0% |
| Largest resident size | 231 MB | 128 MB |

The first version sized its buffer in a second pass over the records, which made a whole encoding slower than before: 26 to 33 ms. It now estimates from one record.

## Left

A checkpoint still encodes all of a peer's ledgers in one event, and a learner decodes in one. Checkpoints are rare and spread over a group's members, and a learner does not lead.
A group with a million records would block for about half a second on an idle core (extrapolated).

## Review

By models that wrote none of the code, before wire version 2. "The earlier release" is afdf094.

- **Divergent replica.** A lookup during the encoding moves a record forward, so two snapshots of one index can differ. A delayed last chunk of the first completed the second, to a ledger that lacked a record. As a leader, that replica would call the only copy obsolete.
  Fix: Chunks name their encoding by a random ID. It uses the field `Index`, so that a receiver of the earlier release checks it too. (`TestDelayedChunkDoesNotCompleteAnotherSnapshotOfItsIndex`)
- Left at that time: A follower takes its own pause for a late leader. If the leader then freezes within 30 s, that follower waits up to 15 s longer.
- Left at that time: A partly received snapshot stays in memory until the next one.
- Found correct: Encoder: every change of a record follows `findObject` or `beginEpoch`, recovery commands included. The cursor's shortcut changes no record, and `BeginGeneration` ends the leadership first.
