# The hold and the epoch of a collection

## Problem

One stolen writer's profile could delete 5,000 documents in 11 s. And 30 TB of video cannot move every 10 minutes on home links, while letters should.

## Hold

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where it is | An order alone: a leader that gossip has not reached would delete | Every ledger, and an order before that. A leader copies orders into a ledger that missed the command. |
| A group without a survivor | Waiting for the leader's directory | `RecoverGroup` carries the administrator's states |
| Concurrent changes | Last writer by clock: `epoch=` could undo `hold=on` | A revision that group 0 compares and sets. Its outage therefore blocks every change. |
| A new name in a rebuilt group | Accepting it | The store counts as conditional, so it cannot replace a document that is not yet adopted |
| A delete in the unconfirmed end of a lost log | Always withholding the document, or never | Only if that end also changes the collection |

## Epoch

| Question | Rejected | Chosen, and why |
|---|---|---|
| Mixed batches | Refusing them at the receiver | The collection is part of the batch class. A mixed batch is due at its shortest epoch, and leaves in one handoff for each class. |
| Overdue in the ledger | A field in each shared history: 8 more bytes for a record that travels alone | A side map that has only the histories of collections. A hold counts less by the extension of its epoch, so every consumer keeps one limit. |
| The plan of the link | One list by deadline: a due slow batch would make every fast one before it due | One list for each epoch |
| Load | Full bytes: a slow link would decline what it can carry | The bytes that move in one epoch of the archive, as for parity |
| Parity | Six epochs, as before: it has as many bytes as the documents, so it would move 24 times as often as they do | By default no more often than the slowest collection. That also slows the parity of the other documents. |

A missing holder needs no new rule, because the leader pings every holder that has been silent for two epochs of the archive.
`TestEachObjectRotatesAndIsJudgedByItsOwnEpoch` checks that. The traffic of a slow collection on limited links was not measured.
