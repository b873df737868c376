# What an acknowledgement and "safe" mean for the directory file

## Orders

A peer confirmed an order from memory and saved it 50 ms later. Killing all 8 peers right after `settings set` left it on none. The peer now saves before it confirms
to the administrator, also if gossip brought the order first. Gossip between peers does not wait, because it promises nothing.

Wrong guess: that the 6 s reply timeout would do. While the shared test machine stalled, four tests got only two confirmations in time; the cause was probably fsync, and was not traced.
A push now has 30 s, and the next wave of candidates still starts after 6 s.

## Addresses on an empty disk

An evacuated disk had every volunteer's address.

| Option | Result |
|---|---|
| Delete the directory file | Loses the alert and the revocations, and leaves only the invitation's contacts, which may be years old. |
| Keep 8 random peers | A record does not show that its peer has vanished, so an old archive would yield dead contacts. |
| **Keep orders, routes and 8 current witnesses** | Chosen. A silent witness loses its seat, so these were alive. The invitation's 32 contacts stay as a second chance until `leave`. |

Overwriting only the last file would be no protection, because each earlier save had left a full list in free blocks. So every save overwrites the file that it replaces,
which doubles a write rate of at most about 2 KB/s. Founders' directories share one hard-linked file, which is overwritten only when its last name goes.

## Safe before the reminder

A peer that lost its labels reports safe until a leader reminds it. This stays. The disk cannot show the loss, since an old or emptied disk looks like any other, and
the absence of a reminder says nothing, since a group that records nothing on the peer sends nothing.

| Option, none built | Why not |
|---|---|
| Wait some seconds after a start | Not sound: an election or a slow link outlasts any fixed wait. |
| Ask a majority of every group | Sound, but it needs 1,024 calls and a new query, since a peer may not list records. One group without a majority would keep a volunteer in danger at an empty disk. It cannot run while the peer is stopped. |
| Keep a count of copies beside the store | An fsync for each handoff, and a restored disk restores the count. |

The answer would change no advice: with lost copies the command also says to switch off. The cost is that `audit` calls those copies stranded, not missing, until the peer runs again.

## Review

By models that wrote none of the code, before wire version 2.

- Left at that time: An emptied peer cannot rejoin if its address has changed and all of its 40 contacts are gone.
- Left at that time: **`danger --wait` on an emptied disk.** It said SAFE with the peer stopped and 0.5 s after its start, and listed the missing
  copies 5 s later, once the witnesses had reminded it. To know at once, the peer would have to ask every group, and one group without
  a majority would then keep a volunteer in danger at a machine that holds nothing. Both answers mean "switch off", and `audit` listed all 13 losses.
- Found correct: An emptied peer's file keeps all orders, routes and claims. The replaced file is overwritten only after the rename is durable.
- Found correct by reading only: `ReplaceFile` syncs the file, renames it and syncs the directory.
