# Reads in four round trips, without the leader

**Partly superseded** by [fewer-mechanisms.md](fewer-mechanisms.md): holders make no keep-alive calls.

All runs shared a 32-core machine at load averages of 100 to 600. Variants of a row ran side by side.

## Where the round trips went

We logged every packet in the home network's forwarder: 100 peers, 100 ms round trips, 4 KiB.

| Step | Before | After |
|---|---|---|
| A one-off command compares views: TCP, TLS, `GetView` | 3 | 3 |
| Its `Locate` through a contact: the call, the contact's handshake if any, the witness, the leader | 2 to 5 more | 1 or 3 more, and 0 if the contact is a witness |
| `Locate` of a connected client | 1 | 1 |
| TCP and TLS to the holder | 2 | 2 |
| Request and bytes | 1 | 1 |
| Holder to leader, and leader to followers | 2, and 2 more without a connection | 0: one round trip, beside the TLS handshake |
| Measured: new holder; one-off | 6.3; 13.2 | 4.3; 7.8 |

That run had 8 groups, and most holders were still connected to their leaders. Among thousands of peers a contact is rarely connected to a witness of the group,
so a one-off command needs 9. Cached routes would give 6, but a client's disk deliberately names only 24 peers.

## Through the leader, or straight from a majority

Both variants have the announcement, `Locate` at any witness and shared downloads. "Leader" is `def374b` with `ConfirmLocation` calling `askLeader` at once;
that path remains as the fallback. "Before" has neither announcement nor hedging. Seeds 1 to 3, with the commands of docs/performance.md.

| | Before | Leader | Majority |
|---|---|---|---|
| Round trips from a new holder | 6.6, 6.3, 6.3 | 5.5, 5.3, 5.3 | 4.5, 4.3, 4.3 |
| One-off command | 12.1, 11.1, 11.1 | 9.3, 8.2, 7.8 | 8.2, 7.2, 7.2 |
| Regions p50, ms | 266, 254, 165 | 172, 244, 165 | 139, 107, 145 |
| Regions p99, ms | 719, 605, 632 | 531, 579, 487 | 487, 466, 487 |
| Regions: connections a peer | 71, 64, 66 | 72, 68, 70 | 75, 69, 72 |
| Loopback, 2,000 reads/s on 20 peers: % of a core a peer, seeds 2 and 3 | 7.9, 8.5 | 7.7, 8.2 | 7.7, 8.0 |

The machine starved all three loopback runs of seed 1. In the simulator, with one-way delays up to 80 ms and 100 seeds, the slowest read after a leader froze took
5.0 s in the median seed and 6.8 s at worst before, and 0.24 and 0.37 s with the majority. No election timeout changed. That decided it.

Not built: the leader returns the record and its term while a majority confirms the term. It also takes one round trip, but stops with the leader.

A follower learns of a commit only with the next append or heartbeat. For up to 500 ms after an object changes, its reads therefore fall back to the leader
unless the leader is among those asked. If the leader freezes within that time, these objects wait for the election.

Holders' calls that keep a majority connected raised a nearly idle peer from 22 to 31 connections, and from 0.29 to 0.42% of a core, in one pair of runs at different loads.

## The announcement

| Where the holder hears of the read | Why not, or why |
|---|---|
| From the witness that answers `Locate` | That is the grant of [read-path.md](read-path.md): nothing of the request has reached the holder. |
| The object ID in the ClientHello | Any member's certificate unmasks a ClientHello, and a reader's key turns a guessed name into the ID. |
| Group, a tag from digest and transfer, and a nonce | Chosen. |

A request now reaches the holder with its ClientHello, and the simulator's check counts from there. A reader can delay the rest of its handshake,
as it could always delay reading the reply; the holder discards a confirmation after 2 s. Without the nonce, a later read took the
confirmation of an earlier one and got a deleted document, which is one of the mutations.

## What failed

- The first model moved each entry to each replica, and passed 1 GB without finishing. Choosing the committing majority directly, and stopping the log once the read has begun, left 3.6 million states.
- Seed 1590 of the revocation test, at `e11f637`, had a holder learn of its revocation while returning witnesses confirmed its copy through their leader. It then served. It now checks again when the answer arrives.
- We expected the 6 s tail after a heal to be slow reconnection. It is reads that began during the split and waited for its end, so no read path can shorten it.
  Those that began after the heal had a p99 of 531, 555 and 1,502 ms, with 1, 2 and 8% of the packets late.
- A storm's p99 did not improve measurably: 784 and 933 ms before and after with 1% of the packets late, 1,109 and 1,569 with 6%, and 5,277 and 4,634 with 12 to 15%.
  Its slow reads were not traced.

## A client beyond its capacity

With 12 peers and the client on two cores, 8,000 offered reads a second queued on the client's event loop. Replies waited behind them, so reads timed out after 6 s,
and thousands blamed their holder or a majority. Reads now wait for a slot outside the loop, for at most 750 ms.

| Offered, a second | Answered before | Answered now, with shared downloads |
|---|---|---|
| 4,000, while other archives were starting | 2,886, 428, 1,254 | 2,791, 1,469, 1,093 |
| 8,000 | 2,291, 536, 2,124 | 5,460, 4,194, 6,131, none blaming a peer |

A slot that expired after 100 ms admitted more than the cores could serve. At 20,000 a second the generator itself starves the client, and the answered rate still falls.
Peers give reads no priority over rotation for the CPU; that was not built.

## Interfaces

Milliseconds for the whole document, the median of three, on 20 homes with 100 ms round trips and 20 Mbit/s uplinks. Cold is the first read of an open client or a
started gateway; warm repeats it. 4 MiB need 1,760 ms of the uplink.

| | 4 KiB before | 4 KiB after | 4 MiB before | 4 MiB after |
|---|---|---|---|---|
| `custody get` | 1,118 | 850 | 3,221 | 2,921 |
| S3, cold and warm | 725, 315 | 555, 214 | 2,836, 2,410 | 2,649, 1,977 |
| Go, cold and warm | 717, 308 | 437, 207 | 2,834, 2,385 | 2,546, 2,121 |
