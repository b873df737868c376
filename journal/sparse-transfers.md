# The transfer between strangers

## Problem

Among 12,000 peers with documents of 200 KB, a batch of 2 MiB had ten documents, and nearly every transfer went to a peer and a leader that the sender had never met.
No benchmark had that: 100 local peers stay connected, and a batch of 4 KiB objects has hundreds.

## The scenario

`custody bench --scenario sparse` runs 300 peers in 128 groups with a 90 s epoch, 5.5 handoffs and 0.25 reads a second each.
It scales the size of a batch by 4 KiB over 200 KB, and makes an offer, stream or group request dial again after 2 idle seconds, unless the holder retains that connection.
It leaves out the cost of the bytes. It overstates the witnesses' periodic work, because a peer has 2.1 seats instead of 0.6.

Two first versions misled. With 100 peers, Raft and retained connections already joined most pairs, so a transfer had 1.1 handshakes.
And a connection that counted as closed after 2 s was never retained, which hid the gain of retention.

## Where the time goes

Three pairs ran side by side, each archive on 16 of 32 idle cores, for 40 s. "Before" is the same commit without this entry's batch sizes and connection rules.

| | Before | After | Floor |
|---|---|---|---|
| A peer's CPU, % of a core | 1.10 (1.08–1.13) | 0.54 (0.53–0.57) | |
| Documents in a transfer, parity's transfers included | 8 | 30 | |
| A peer's handshakes a second | 1.58 | 0.65 | |
| A transfer's own handshakes | 1.63 | 2.18 (2.17–2.20) | 2 |
| All handshakes; messages; fsyncs for each transfer | 2.2; 47; 12.9 | 3.5; 93; 15.8 | 2; 20; 9 |

The first 1.63 is an artefact: 32 retained groups cover much of 300 peers. The last row rose because a quarter of the transfers now carry the same periodic work.

| Cause, for each transfer in a run of 75 s | Messages | Handshakes | Fsyncs |
|---|---|---|---|
| The handoff: hints, offer, prepare, stream, check, commit, statuses | 14 | 2.1 | 3.8, with the group index |
| Its two entries on five witnesses, and the monitors | 18 | | 11.1 |
| Heartbeats of Raft, computed | 36 | | |
| 1.3 reads and their confirmations | 15 | 0.35 | |
| Heartbeats of parity | 1.1 | 0.4 | |
| Leases, gossip, sampling and the disk's probe | 8 | 0.5 | 0.5 |

The profile, which includes the load generator, is flat: control messages 25%, handshakes 18%, the scheduler and `sysmon` 11%, the witness log 7%, objects 7%, marking 5%.

## Each change

| Change | Its gain | Cost |
|---|---|---|
| Batches of up to 8 MiB from an epoch of 8 minutes on | 3.7 times fewer transfers, and so most of the halved CPU. Not timed alone. | See below. The fullest peer has 1.61 (1.56–1.65) times the mean instead of 1.35. |
| A holder retains the leader of each of up to 120 groups, and nothing for parity. It had kept the 32 latest deadlines, which were parity, or else were dropped before their handoff. | Handshakes for hints fell from 5.6 to 2.2 for 14 transfers, those for reads from 6.7 to 5.0; one run each. Among 12,000 peers, pings fell from 0.67 to 0.33 a second. | A leader of real documents has about 930 connections, by computation. |
| A batch may have an eighth of the fair load instead of a twelfth | 6 documents instead of 4 in the simulator's batches. The 256 and 76 documents of an imported class in the dense archive fit one batch. | A sixth left the fullest of 20 peers with 1.93 times the mean; an eighth 1.6 to 1.8. |
| A batch with a quarter of room collects small ones, not only one with a half | **None shown.** We expected it to be needed for merging the remainder of an import, but the larger batch also follows the smaller. It can only make that sooner. | None found |
| A peer's tiny batches share deadlines | 12 peers, 1,024 groups, 12,000 documents: 15% fewer fsyncs, 8% fewer messages, 13% less CPU; one run each on a busy machine | Bursts of at most 16 handoffs |
| A retained connection is pinged every 3 minutes instead of 90 s | Half of those pings, by computation | A router that forgets sooner costs one timeout. |
| A leader delays new stripes while its own peer receives an import, for at most half an epoch | **Not measured.** Two loads of 12,000 peers without it took 364 and 401 s, which outlasts that limit. | Later protection during an import |

### Large batches on home links

Simulator, 18 homes, an epoch of 480 s, one seed. Longest hold beyond the epoch, in seconds:

| Batches | Beside household traffic | 68% of the uplink | 85% |
|---|---|---|---|
| 2 MiB | −9 | | 37 |
| 4 MiB | −6 | | 12 |
| 8 MiB | 13 | | **95** |
| 8 MiB, with four times the margins | −1 | −9 | **86** |
| The same, but 4 MiB above 75% of the uplink | −1 | | 59 |
| The same, but 2 MiB there: shipped | −1 | −9 | 14 |

The last column varies widely, and we did not find why long streams fail on a full link. With 8 MiB, a storm met its target.

These changes also moved one seed of the household test at a 60 s epoch to 70.7 s. Its late stream had started 4 s after its planned time: the margin made a batch due, but the required rate ignored it.
With the margin in that rate, 16 seeds have a mean of 61.8 s instead of 64.1, and at most 68.8 instead of 71.8, for the same traffic. Noticing a starved stream on a less full uplink changed almost nothing.

## Placement classes

A group needs a transfer for each class that has documents. In a large archive each class fills several batches, so classes cost nothing.
With few documents in a group they cost up to 16 transfers instead of one, and **that is not fixed**. The eight documents of a stripe must be on eight holders, so no scheme needs fewer than 8, or than there are holders.
Mixing the classes that share a receiver would save at most half, only below 80 holders, and would put shards together just where a stripe tolerates the fewest losses. We did not build it.
Twelve peers with 1,024 groups and 12,000 documents move one document in a transfer, and use 10% of a core at a 2-minute epoch. Such an archive should have fewer groups.

A lone overwrite costs about ten transfers, because its eight parity objects leave their encoder for eight classes. With 5 overwrites a second among 100 peers at a 30 s epoch, that is an estimated 38% of all transfers.

## The dense peak

**The shared disk bounds it, and the read-back doubles its bytes.** 100 peers on 32 cores, without parity, one run each unless stated:

| Build and due rate | Thousand handoffs/s | Disk read + write, MB/s | Idle CPU |
|---|---|---|---|
| `c229af4`, 250,000 | 126 | 548 + 560 | 60% |
| Current, 250,000 at a 4 s epoch, on a disturbed host; at 2 s | 174; 227 | 715 + 797; 952 + 1,088 | 43%; 44% |
| Current, 300,000 | 222 | 1,026 + 1,153 | 38% |
| One read of up to 4 MiB at a time for each peer | 217 | 985 + 1,081 | 38% |
| No read-back of objects, 250,000; 300,000 | All; all | 69 + 1,335; 82 + 1,703 | 50%; 42% |

The disk has one queue. Sixty-four bare writers of 2 MiB reach 3,300 to 4,000 MB/s. With a read-back they reach 1,800 to 2,100 whatever the size of the reads, also with direct writes, and 1,300 to 1,500 with a transfer's 12 further fsyncs.
At 4,900 written bytes for a handoff, that roofline is 270,000 to 310,000 a second, and a seventh less with parity. The peers reach 72 to 84% of it, so 350,000 needs a second disk or sampling.

Two guesses were wrong or unproven. Few threads waited for the inode's lock. Write-back throttling had between none and most of the waiting threads, but direct writes with a cached read-back did not finish in 60 s, nor did large concurrent reads on a disturbed host.
With parity and 250,000 due, none of three runs finished within 60 to 100 s: rotation and striping begin during the load at so short an epoch.

A further set of single runs had its vCPUs wait for the host for 160 to 370 s each. At 68,000 a second it gave 218 µs with parity, 223 also without overwrites, and 151 without parity, so it does not tell which part of parity costs most.
A million documents on 8 cores were not all protected 100 s after a load of 24 s, of which the first 60 s are the wait for further stores.

### Fewer groups do not remove parity's cost

Classes make batches small, so we expected fewer groups to restore the dense figures. These runs alternated at 68,000 handoffs a second with a warm-up of 15 s, three each, on a disturbed host: the vCPUs waited 200 to 740 s in each.

| Groups | Figure | `c229af4` | `45069029` |
|---|---|---|---|
| 8 | CPU µs per handoff | 122, 158, 141 | 168, 159, 128 |
| | Read p99, ms | 13, 49, 17 | 51, 25, 13 |
| 16 | CPU µs per handoff | 142, 125, 157 | 235, 295, 281 |
| | Thousand handoffs/s | All | **64, 53, 50** |
| Both | Load, thousand objects/s, while rotation runs | 28 to 81 | 11 to 29 |

With 8 groups the builds are within the noise, apart from the load. With 16 every run fell behind, although 64 groups had kept up. That is unexplained; each such run directly followed one with 8.

## What stands in the way

- **Raft is two thirds of the messages.** Deferring the appends of the followers outside the majority would save an estimated 13% of them. It was [removed before](fewer-mechanisms.md), and leaves entries on fewer disks.
- **A transfer makes five requests, not three.** The hints keep a group without a majority from taking slots, and the receiver's check keeps keys from the wrong side of a split. Both use open connections.
- **Idle parity still costs a handshake** for each group every 18 minutes. Absence reports cannot replace that, because their budget ends in a mass failure.
- **The next step** is to send several batches of one group to one receiver in turn, up to an eighth of the fair load. That would divide both handshakes, and those of parity, by up to ten without longer streams.
