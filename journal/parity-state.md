# Where parity's state lives, and how its rules are checked

## Problem

Parity needs a kind for each object, a class, a notion of "dispersed", and a record of which holders are missing. Each could live in the labels on disk, in the ledger, or in a leader's memory.
The options below were compared by reasoning; only the chosen ones were built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a peer know that a copy is parity? | From its ID: 56 marker bits, then the stripe and the slot. | A field of the label changes the blob store's format and every message with a label. A field of the record is lost with the ledger, and a recovery would then adopt parity as documents. |
| What identifies a stripe? | 52 random bits. | Its log position is reused after a rollback, so rows of two encodings could mix although each has a valid digest. |
| When has parity left its encoder? | Each computation is a new version, so a label whose version equals its transfer has never moved. | "No holder has more than n shards" changes with every rotation. Among 6 holders it would fail at random, and block deletes. |
| Who knows that a holder is missing? | The ledger, with durations that each leader adds from its own clock. | In the leader's memory, 24 hours would start again with each leader, and leaders now change nightly. The delete guard would also be a check followed by an act. |
| What happens to a failed first encoding? | The stripe is dropped, and the next attempt is a new one. | Repeating it needs the fillers' keys to outlast the attempt, and rules for partial rows. |

The price of the third is one further handoff for the row that is already in the encoder's class, about an eighth of a fill's traffic.
The price of the first is that one name in 2⁵⁶ cannot be stored.

## The oracle

`test/simulator/oracle_parity.go` counts shards from the layouts and the disks, and uses no health that the ledger computes. Each of E1 to E6 has a mutation that random seeds catch, the latest at seed 218.
Its first 1,000 seeds found two faults that the scripted tests had missed:

- A peer confirmed the wipe of a rebuilt document while a damaged label hid that copy, once its volunteer had cleared the damage. The label later read again. Any label that is set aside now prevents the confirmation.
- Every encoder refused the stripe of a 3 MB document for good at a short epoch, because its rows exceeded 85% of any uplink's capacity. A derivation now counts as at most a quarter of that capacity.

Two further failures were the oracle's own: a witness of a replaced generation, and a learner without a snapshot, both forward replies that have keys.
