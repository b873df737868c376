# Idle groups

## Problem

With 1,024 empty groups on 7 peers, each peer sent 2.2 Mbit/s. Every 500 ms it sent about 585 heartbeats and as many responses, of over 200 bytes each,
mostly five watermarks that had not changed. Each leader also pinged a member every 2 s to judge its link.

The floor is one message and one answer for each pair of peers and tick. With TLS, TCP and acknowledgements that is about 30 kbit/s.

## Options

| Option | Judgement |
|---|---|
| Fewer heartbeats while idle | Not built: a frozen leader is noticed later by the same factor. |
| Quiescence: idle groups stop ticking, and one liveness signal for each peer wakes them | Not built. It would also save the CPU, but election clocks, the leader's quorum check, the extension for slow leaders and repair would each need a second form. |
| One digest over all groups that two peers share | Not built: one active group would spoil it for all. |
| **The leader lists the idle groups, one byte each, with one digest of their state** | Chosen. |

The digest covers the group, both replica IDs, the term, the commit index and every member's write count. A follower that has restarted, lost its disk, forgotten
its leader or learned of another write computes another digest. The leader then sends the retained heartbeats in full, one round trip later, so evidence of a rollback still travels.
An accepted digest becomes a heartbeat response without a read context, which confirms no read and commits nothing. The groups of one tick also share one ping for each peer.

## Result

`scripts/measure-witness.sh idle`, beside release 0.1.0, three runs at load averages of 300 to 600:

| Each peer | 0.1.0 | Digests |
|---|---|---|
| kbit/s | 2,205, 2,254, 2,220 | 61, 44, 41 |
| Share of a core | 4.5, 4.1, 3.5% | 3.1, 2.7, 2.2% |
| Context switches a second | 173, 135, 80 | 151, 129, 85 |

Wake-ups did not fall. One tick already served all groups, so they follow the number of peers: 2 ticks and 24 Raft batches a second, and the pings.
CPU still follows the number of groups. A profile in the simulator puts a quarter each in ticking the replicas and in stepping the responses, and a fifth in asking Raft for output.
A follower's tick therefore no longer touches Raft, which gave 2.03, 1.77, 1.94% of a core against 2.31, 1.86, 1.94% in three runs side by side. Quiescence is the way to remove the rest.
