# One measure of a stripe

## Problem

Six predicates decided whether a stripe was safe enough. Each counted other shards, and most counted slots instead of holders. Placement was only a preference, and nothing repaired a stripe that had all its slots on too few disks.
A split, a short absence, a bulk delete, a restriping, slow disks, large files or a recovery each left protected documents on one of 12 peers. [parity.md](../docs/parity.md#tolerance) has the rules that replace them.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Whose tolerance? | The stripe's; each member's | Each member's. A stripe that is at 0 because of one full holder could otherwise lose shards until every holder is fatal, and never be "lowered". |
| Where are entries checked? | By the leader; in `Apply` | In `Apply`. Concurrent deletes each pass a leader's check of the applied state. That changes the effect of entries, so it needs format version 2, and `format1.go` keeps the released rules for stored logs. |
| Where are handoffs checked? | In `Apply`; by the leader | By the leader, which counts pending and unapplied handoffs. An entry that ends a shard must hold both if the pending ones commit and if they abort. |
| How does a sender learn of a refusal? | Per-object codes of a logged prepare; a reply without an entry | A reply. The sender prepares the admitted copies again with the same receiver, and the ledger is unchanged. A sender that sets no level is not checked, which covers the release before. |
| Which receivers does it avoid next? | The union for all refused copies; those of the first | Those of the first. In a batch of 1,000 documents the union can be every peer, although each document has a choice. |
| When may it break the rule? | When late; when no other receiver answers | When a search finds no other receiver, and none was busy. Under overload everything is late. It then falls back to a tolerance of 1, and then to a remaining one of 1. |
| What moves to restore the spread? | The holder's whole batch; the named shards | The named shards. A batch can have 1,024 rows, of which one matters. |

Above the lowest level, a member beside the row of its own slot counts as one spare shard for a handoff, but on both holders. Either may end at any time, and that entry then cannot lower what the handoffs have kept.

## Wrong guesses

- **Moving rows is enough.** Eight members on one holder cannot reach a tolerance of 2 by any placement of rows. Two simulator tests kept two stripes for good, because the successor never reached the old one's tolerance. Members now move if no row can help, also during a pause.
- **A row off its encoder is always reachable.** In a full archive the fill used the space of documents, and its rows could go nowhere. The fill is now offered as parity first. Two searches without space make the leader log that the archive is full, and a delete then needs only T1.
- **A successor may have rows on its encoder.** By holders that is right, but it left two spare shards where the old stripe had eight. A successor must be dispersed.
- **Every stripe may restrict its members.** On 18 simulated homes with mixed uplinks, 3,258 of 17,730 handoffs were refused for stripes that were not yet established, and went to slower peers. The longest hold of five seeds rose from 71 to 86 s to 89 to 116 s. Only an established stripe now restricts a document, and six seeds give 74 to 88 s.
- **The exact measure makes "established" unnecessary.** A stripe whose rows are all on an encoder other than the holder already survives any one peer, so a store could be confirmed a handoff earlier. [T1 now does that](protected-writes.md).

## The last holders

With one or two holders present, P5 and the tolerance can contradict each other: a document must leave, and every receiver makes itself fatal. At first P5 won, as did a clean stop, and [documents were lost](bugs/handoff-to-a-fatal-receiver.md).
Now the lowest level, `SpreadRemaining`, checks only that the receiver's loss leaves enough remaining shards. The other levels also check the available ones, which such a night has already exhausted.

- Three present holders keep P5: two receivers that each have 8 of 16 shards leave none for the sender.
- The refusal names the receivers that are fatal for *all* refused copies. With those of the first, one stuck document would keep its whole batch in place.
- A learner's copies are checked too. Its group stops waiting for them by its own rules.
- An archive with two enrolled holders is exempt, because no return would end the wait. One without a target restricts only established stripes: its only fast receiver may be the encoder.
- The lowest level [counts every remaining shard](bugs/filled-slots-made-a-receiver-look-fatal.md). With two of seven holders left, 16 of 128 simulated documents are then overdue.
- Not built: moving a row to the sender first, to make room on the receiver. It fails once fills have put 8 shards on each of two holders, because a swap then passes through 9.

## Cost

`EPOCH=60s benchmarks/dense/measure.sh 340000 5s --warmup 15s --duration 15s` on a quiet 32-core machine, three runs each, alternating with `ba9d0474`. The candidate also has the wait for parity and the bound on disks.

| | `ba9d0474` | With the tolerance |
|---|---|---|
| Handoffs a second, of 68,000 due; writes answered | All; 100% | All; 100% |
| CPU µs per handoff | 163 (155–177) | 172 (167–177) |
| Two-copy window p99, ms | 102 (94–145) | 102 (90–107) |

A stripe admits two deletes or overwrites without a fill, where it admitted up to six. Three present holders now suffice for a new stripe, so 12 peers still confirm writes with a third of them asleep.
