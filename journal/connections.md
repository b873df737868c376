# Connections and the cost of a transfer at 12,000 peers

**Partly superseded** by [wakeups.md](wakeups.md#one-connection): verified certificates are now cached.

## 927 connections on a peer without a seat

The target is 200. The per-shard series of the [run on 1,000 machines](thousand-machines.md) show three populations:

| Peers | Connections | Cause |
|---|---|---|
| 25, with or without a seat | Rising by about 100 every 10 s during the split, to 736 to 1,040 | The profile's 32 contacts, of which a sixth had been switched off. Every second candidate of a client's pull was a contact. In a split the first candidate often fails, and each failing read asks for a pull. |
| About 200 | 200 to 370 after the heal | Probably the backlog: each transfer opened two connections to a new receiver, and each refused offer one more. |
| About 500, each for several minutes | 45 more than the rest, a few 90 or 135 more | Probably each group's collector of small batches: it gathers the overwritten objects, which are also the most read. The count and the duration fit, but no trace shows it. |

The contacts are identified by their number and by the code, because the results name no peer. The other guess, that gossip keeps retrying old contacts, was wrong: it draws uniformly.

**Contacts** now follow 32 random peers once a session has pulled successfully. The first pull still alternates, because a cached table may be of any age.

**A limit** of 160 for a peer without a seat covers all three. It closes the least recently used idle connection, inbound too. A control connection closes gracefully,
and the dialler of a data connection repeats an exchange that meets a closed one, so neither needed a change on the wire.

- A connection with traffic in the last second is not idle. Otherwise 200 concurrent readers of one object would pay a handshake for every read.
- A witness has no limit, because every holder of its groups returns to it.
- The margin of 40 is for connections that are closing, which takes 6 s towards the other side of a split. It is an estimate.
- A holder whose object is read by more than 160 clients, each less than once a second, pays a handshake for most of those reads.

## CPU per transfer

With a 60 s epoch each peer sends about 250 objects every 5 s. `custody bench --peers 600 --groups 51 --objects 2000000 --epoch 60s --reads 150` on 12 cores, with scratch counters,
showed 41 ms of CPU, 3.0 handshakes, 2 MB of allocation and 1.4 garbage collections for each transfer. Marking was 17% of the CPU, handshakes 15%, and the runtime's monitor thread 4%.

The machine had a load average of 40 to 600 from other work. Except in the first row, the variants therefore ran at the same time on the same cores. Each pair is one run unless it has three figures.

| Change | Peers | Before | After | Cost |
|---|---|---|---|---|
| The offer travels on the data connection | 600, in turn | 3.00 handshakes, 40.8 ms | 2.21, 38.4 ms | None found. A peer had 22 fewer connections and 2 MB less. |
| The heap grows by 20 s of the mean allocation, up to 8 MB | 204 | 1.20 collections, 37.8 ms | 0.35, 34.2 ms | 2.6 MB a peer at this rate. With a 10-minute epoch (96 peers), 34.1 MB before and 33.7 MB after. |
| The sender names the leader, so the receiver dials no follower | 300, with 200 groups of 3 | 2.35 handshakes, 0.57 forwarded commits, 28.4 ms | 1.86, none, 25.6 ms | With an epoch above the idle timeout, the leader gets the handshake that a follower had. |
| Timer slack of 2 ms instead of 0.5 ms | 204 | 34.2 ms | 32.6 ms | Timers are later, so the upload limiter's burst now covers 5 ms. |
| The same, 27,000 handoffs/s and 1,200 reads/s on a disk | 40 | 115, 117, 119 µs an object; read p99 6.1, 17.3, 11.2 ms | 110, 115, 116 µs; 6.1, 14.6, 10.8 ms | |
| The first three together, three archives sharing 4 saturated cores | 204 | 29.5 ms, 10,398 of 11,333 handoffs/s, 187 failed transfers | 21.1 ms, 11,333, 16 | 2 MB a peer. |

The heap tuner used only the last 5 s. A holder often had no transfer in that time, fell back to 25%, and then collected twice in one transfer. Each collection also
ages the pools of 136 and 264 KiB buffers, whose replacement was a quarter of the allocation.

## What failed, or was left

- **Fewer offers with a load limit when replies are slow.** Saturation raised the refusals for load from 0.2 to between 0.9 and 1.6 a transfer, and each costs a handshake. Dividing the eight limited offers
  by the slowdown cut them from 0.87 to 0.61, but CPU rose from 21.1 to 22.2 ms, and the fullest peer from 1.25 to 1.33 times the mean.
- **One processor** saved 14% of a quiet peer's CPU and 7% on saturated cores, where it doubled the read p99 from 1.8 to 3.9 s.
- **A cache of verified certificates, and session resumption,** were not built. The issuer's signature is 10% of a handshake, the key exchange that a resumption repeats is a third,
  and a peer that meets one of 12,000 others each second needs hours to fill either cache.
- **Witnesses** use about half of the CPU, at 31 Raft messages a transfer, and a collection scans 10 MB of their ledger. The 8 MB barely exceed their 25%.
- AES key schedules are a third of the allocation; see [handoff-speed.md](handoff-speed.md).
