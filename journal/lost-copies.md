# A peer that loses its copies

## Problem

Only a copy with a label could count as a fault of the disk. A peer whose `copies` directory vanished reported its losses, and then accepted
more. In a fleet test one such peer destroyed 379 of 1,000 documents. With 10 peers, 300 documents and five losses of one peer, `lost_count` grew 28, 47, 75, 85, 87.
The evidence must also survive a data directory that forgets everything, such as that of a container without a volume.

## Options

| Option | Result |
|---|---|
| The leader refuses a receiver on which its ledger has a missing copy. | Not built. It protects only that group, and the leader cannot learn of `doctor --clear-damage`. |
| Other peers keep the fault in the record across a restart. | Not built. Tables of two releases would merge records differently, and never converge. |
| The holder counts a copy that its group confirms as current, and that has no label. | Chosen. Leaders already list a peer's records after each of its starts, missing ones included. Alone it leaves a second in which the peer accepts, and forgets the fault once the documents are stored again. |
| A starting peer asks for its former record before it announces a new one, and adopts a fault that is newer than its `damage` file. | Chosen too: it closes both gaps. At first only a peer without that file asked, which missed a backup from after an earlier clearing. It costs four handshakes at each start, and 2 s if none of those peers answers. |

With both, `lost_count` stayed at 63 for five rounds. With the whole directory restored from one backup in each round, it was 29 and then 25.

## Which losses count

- Clearing must outlast a restart, although the groups keep listing the lost copies. A list of them would have to be pruned without knowing which group has not answered yet.
  The damage record therefore has one transfer ID for each group, and only a later transfer is a new loss.
- My first guess was that every confirmed absence is the disk's fault. Restored witnesses also name copies that their holders have long handed off, which would disable most peers at once.
  A running store cannot lose a label, so a holder ignores a transfer that is not older than the first one that its process has received.
- A holder that has restarted since cannot tell the two apart, and refuses until it is cleared. `TestForeignCopyWithoutAHistoryStaysOnARestartedHolder` runs into that.

Tests: `TestPeerThatLostCopiesReceivesNothingUntilItIsCleared`, `TestRestoredWitnessesBlameNoDiskOfARunningHolder`, `TestPeerThatLostCopiesAcceptsNothingUntilCleared`.
