# The staged commit

## Problem

[The client's wait](confirmed-writes.md) made a success mean that parity exists. But the version was visible before that, and had already ended its predecessor. So a failed overwrite could lose both,
and a depositor, or anyone under a hold, could not store a lost document again. [parity.md](../docs/parity.md#staged-stores) has the rules that replace it.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where is a staged version? | A record outside the index of names; only a column of its stripe | A column with a key. A record would have been a member to every measure, census, listing and recovery, and each would have needed an exception. Now only the encoder's two queries and the snapshot know of it. |
| Who asks for the staging? | The receiver, with a new command; the leader | The leader. The receiver sends the `Commit` that it always sent, so a receiver that restarts, or whose witnesses were restored, takes the same path without further code. |
| Who decides that a store needs protection? | The leader at the commit; the log | `PrepareStore` has the flag, and `Apply` the rule. A new leader that has not applied the prepare could otherwise pass the commit on unchecked. |
| What if T1 fails in `Apply`? | Stay pending; refuse | Refuse, and the client repeats. A recovery takes each `Commit` in a survivor's log for the end of its store. |
| Which shards count for T1? | All; only rows | Only rows. The same entry may overwrite a member of that stripe, and T2 does not see the staged version yet. |
| How does the client learn why it waits? | Progress frames from the receiver; a query | Both. I first built only a query to the leader, which brings the cause of a refusal. [The connection timed out nevertheless](bugs/socket-timeout-ends-a-staged-store.md), and released clients cannot ask. |
| A client that dies | The receiver watches the stream; nothing | Nothing. The outcome is unknown, and either result leaves a protected version. The leader's timeout ends the store. |
| A hot name | Any order; version order | Version order, for at most 5 s. Without that bound, one version whose parity fits nowhere would block its name. |
| Chunks in `import` | Publish them unprotected for new names; always wait | Always wait. The client cannot know that the name is new, and a manifest that waited for gigabytes of chunks would exceed any timeout. |
| Parity is turned off meanwhile | A waiver in the `Commit`; abort | Abort. The client's next attempt is prepared under the new setting. |

The abort of a staged store is withheld for a minute after a common reboot. Restored witnesses may have lost a commit that they had acknowledged, and the receiver's copy would then be the only one.

## A recovery

A new generation closes every pending store, and erases the keys of the staged versions. If a survivor's log has the `Commit`, even unconfirmed, the version keeps its stripe.
Otherwise its label is an undecided store as before: it is adopted and served, the previous version is kept, and it gets a new stripe.

Keeping those keys would save a version in one more case: most witnesses and the receiver are lost together, and the best survivor lacks exactly the last entry of that store.
The earlier commit lost that version too. It would need members without records in every path of a recovery, so it is not built.

## Bulk commands

4,000 files of 4 KB, 24 peers and 4 groups on one loaded machine, one run each, before the stripes of few documents were cut into columns.

| Command | With the client's wait | Staged | Members of a new stripe |
|---|---|---|---|
| `import` of new names | 1.1 s | 1.1 s | 8, as before |
| `import --overwrite` | 2.3 s | 3.4 s | 1.1 instead of 8 |
| A depositor's `import` | 1.2 s | 1.7 s | 1.1 instead of 8 |
| `collection rotate-key` | 15 s | 25 s | About 1 instead of 8 |

A batch has one class, so its staged versions cannot share a stripe with each other. The next compaction merges those stripes.
I let the leader hold a staged batch for up to 2 s until four classes were waiting. That gave only 1.6 to 1.7 members, because `import` reads one class after another and its few transfers are spread over the groups. It was not kept.

## Not built

The leader could choose the encoder and the keys in `PrepareStore`, and the receiver's `Commit` could carry the rows. That has two entries instead of five.
It would be a second kind of derivation, and concurrent writes could not share a stripe.
