# Placement classes, and where parity lives

## Problem

A stripe survives 8 lost shards only if they are on different peers, but every shard moves, and no sender knows its stripe.
Parity also doubles the stored bytes, and must not take the uplink or the space that documents need.

## Classes

Each of the 16 classes prefers its own part of the ring of eligible peers. The ring omits the group's witnesses, because at 12 peers they are five twelfths of it.
Simulator, 5 witnesses, 48 documents for each peer, 12 epochs; with classes, and in brackets with the preference removed from handoffs:

| Peers | Holders of a stripe | Most shards on one | Fewest losses that a group tolerates | Fullest peer over the mean | Peers that a document visits |
|---|---|---|---|---|---|
| 12 | 6.2 (6.2) | 7 (8) | 1 (1) | 1.92 (1.50) | 3.0 (6.4) |
| 20 | 10.2 (9.9) | 5 (6) | 2 (1) | 1.58 (1.50) | 4.9 (9.3) |
| 40 | 13.8 (13.0) | 3 (5) | 3 (2) | 1.46 (1.67) | 5.0 (11.1) |
| 100 | 16.0 (14.7) | 1 (4) | 8 (2) | 1.54 (1.54) | 5.7 (12.0) |

No handoff left its class, and batches stayed at their limit. The fullest peer is the worst of 12 samples, and includes parity. Classes improve the worst case far more than the mean.
Their price is the last column: until the ring changes, a document stays among the peers of its class.

- **Five peers for a class were too many at 12 peers.** A peer was then in 11 or 12 classes, one had 9 shards of a stripe, and the tolerance fell to 0.
  A class now has at most half of the holders. The modelled annual loss at 12 peers, with 1% of the departures permanent, fell from 1.3e-3 to 1.5e-4.
  A document visits 3 peers instead of 4.9, and the fullest peer rose from 1.67 to 1.92.
- **A peer of the class that has declined goes before one outside it**, unless it would be late. Peers are in unequal numbers of classes, so declined offers are normal.
- **A sorted list of the eligible peers** raised the directory of 100,000 peers to 6.6 MB, above its limit of 6. Cumulative counts for each bucket find a rank instead.
- I expected the collectors of each class to keep batches large. Removing them from handoffs changed nothing at 20 peers, where stores already filled the batches. They should matter once a class has many more than five peers, which I did not measure.
- Not built: turning the ring slowly, so that a document visits every peer. Anyone could still compute the present class, and each change of the epoch would move all classes at once.

## Scheduling

A batch stays what one transfer has brought, and a handoff selects one kind and class from it. Splitting batches on arrival would have changed every lookup by transfer.

Parity enters the bandwidth plan only after the documents. In deadline order, a backlog of parity would advance the documents' starts, and their more frequent handoffs would keep that backlog waiting.
On 18 simulated homes with a 60 s epoch, from the end of an import:

| Uplinks; documents as a share of 20 Mbit/s | Longest hold of a document | Until all are protected |
|---|---|---|
| All 20 Mbit/s; 60% | 75 s | 7 minutes |
| A sixth at 4, the others at 200; 50% | 59 s | 6 minutes |
| 5, 20 and 100; 70% | 82 s | 26 minutes |

Two first versions were wrong:

- Large parity had the pace of rotation, so the rows of a 64 MiB document needed about 7 minutes to leave their encoder on loopback. One such object at a time now takes the spare uplink.
- A learner voted only once its parity had left too. Parity follows all documents, so in a night on home links groups removed learner after learner. Promotion now waits only for documents.

## Space

Fixed shares alone cannot work, because documents grow after their parity has filled the disks. A document's admission therefore ignores parity, and parity leaves when its space is needed.

| Share of a peer's storage | Rule | Reason |
|---|---|---|
| 2/3 | No new stripe | As for stores |
| 85% | No fill, and no parity from another peer | An archive at 2/3 that loses a fifth of its peers can still repair |
| 90% | The peer hands parity off | The gap keeps it from returning |

A refused document claims its size for a minute, which covers those above a tenth of the storage. If no peer has room, the group releases the row.
Reporting it as damaged would have needed no command, but could drop the last shard of a document whose holder is gone. The ledger keeps such a row, and it then moves as a document.

## What status counts

A leader notices a dead holder only after minutes, and its count for one holder assumes that the others work. Several fresh failures would thus each look harmless.
`status`, `audit` and `revoke --dry-run` therefore name the holders to exclude. For `status` that means asking the peers before the groups, instead of both at once.

## The smallest archives

With half of the holders in each class, a peer of 4 or 6 is in exactly 8 classes, so one handoff outside a class gives it a ninth shard. An independent test with 4 holders killed one, and lost 19 of 1,200 documents that `import` had called protected.
A class is now only so wide that no peer is in more than 7. In the simulator, 6 to 8 holders then always tolerated one loss. Five did not: the only other peer of a class is often above the cap, and 40% of the objects were outside their class.
Four and five holders therefore still get parity, which saves most documents, but no client is told that a document is protected.
