# One format version

**Problem.** Each new command or field had its own capability flag and its own guard, and [three guards were missing](mixed-releases.md). Parity, chunks and collections each need new commands.
Volunteers upgrade late or never, so a design that waits for all of them never finishes. And release `c229af4` cannot be changed: whatever it must do, it must do already.

**Choice.** One number in three places: a peer's record, a signed order, and each group's ledger. [formats.md](../docs/formats.md#the-format-version) has the rules.

## Where a peer announces its version

| Option | Result |
|---|---|
| An appended field of `PeerRecord` | Rejected on reading the code. `c229af4` packs each record into its known fields and passes that on, so one hop erases the field. If the digest covered the field, the two releases would never agree on a bucket. |
| A call to each peer | Every choice of a receiver would need one. |
| A suffix of `SoftwareVersion` | Chosen. Both releases store and hash that text. |

A record can precede a downgrade, so recruitment and the raise also ask the peer itself.

## What keeps an older witness from diverging

The first plan was a protocol against each race: pause recruitment, poll the members, and apply the raise only at the polled route. That cannot cover a witness that is downgraded a moment later.
The format does instead. `c229af4` drops an append with a command that it cannot decode, and refuses a snapshot whose first byte exceeds 2. So the raise is a new kind of command, and the version is added to that byte.
Such a witness is then only a slow follower, which Raft tolerates. The poll remains for availability: a majority of them could never commit the raise.

One gap showed in the code of `c229af4`. It decodes only committed entries at its start, and a follower writes a new commit index only with its next entry. In an idle group it would start, and panic when it applied the raise.
Each replica therefore writes its commit index when it applies one. If it is killed before that write, the older release still panics instead of applying the entry.

A marker file that refuses every downgrade was rejected. It would arrive with the order, which can follow the raise, and would stop a holder that has nothing newer on its disk.

## Peers that ignore the target

A group whose witnesses all run `c229af4` has nobody to replace them, and holders of that release keep choosing each other.

| Option | Result |
|---|---|
| Upgraded leaders refuse such handoffs, and upgraded followers take the leadership | Not enough: it does nothing for that group. The refusal remains, for peers that no order names. |
| An alert | It evacuates without pacing, removes witnesses before they have successors, and tells the volunteer of danger. |
| A drain order with an appended field | Chosen. `c229af4` ignores the field and drains the peers, which changes nothing durable on them. Later releases ignore the order, so an upgrade ends it. |

At first the leader refused every such handoff. One of 60 simulator seeds then blocked a leaving holder for good: it preferred each outdated peer to the only upgraded one, and an outdated peer accepts offers.
An evacuation is therefore exempt. A rotation can still be blocked that way, until a repeated `finalize` names those peers.

The cost is that `c229af4` calls such a peer "leaving", also after its upgrade. Its `doctor` prints no text that another peer can choose without also reporting a network fault.
Its log does ask for an upgrade after a handshake with a higher wire version, so `finalize` makes one with each outdated peer.

Measured on loopback, in one run with 16 peers, 7 of them on `c229af4`, 64 groups of five and 2,000 documents: `finalize` took 4.3 s.
The 55 writes and reads beside it succeeded, the seven peers ended empty, and `audit` found each of the 2,050 documents once.

## Telling older builds from `c229af4`

They share its handshake, wire version and version string. A higher wire version would have cut off `c229af4` too. But an encoder writes every field, and 28 messages have grown since `71a83a0`,
so the frame scanner, which already reads each array's length, replaces a shorter one by an error. The messages of Raft have not grown.
Remembering a refused peer would cover them only after its first other message, and would lock it out for a while after its upgrade, so the refusal has no state.

## One purpose for each message

Encoding the separate messages in the combined form for every peer needed no versions, but could never have been removed. The reactor now translates only for a peer of the base format.
A reply cannot be translated by itself, because the combined reply does not show which request it answers. Each translation of a request therefore returns the one for its reply.
