# Budgets for gossip and absence

Supersedes the cost of a split in [liveness.md](liveness.md), and the pushes of [directory-gossip.md](directory-gossip.md).

## Problem

At 12,000 peers a heal left 10% of reads answered for 30 s. Each side had reported all of the other, and every report and refutation was pushed about 3.3 times to each peer.
A storm flooded each step of each witness replacement, and every order rewrote the whole directory file. Counters by message kind showed `DirectoryEntries` at 90% of a split's bytes at 1,200 peers.

## Absence

`go test ./internal/core/membership -v -run LongSplit`, with `-split-peer-count`, `-split-duration` and `-minority-share`. Simulated, one seed, gossip and pings only.

| Design | Peers, split | Reports | Heal, kB a peer | Until tables agree |
|---|---|---|---|---|
| Before | 1,200, 60/40 | 1,200 | 601 | 1.5 s |
| No reports | 1,200, 60/40 | 0 | 0 | 0 |
| **Budget** | 300; 1,200; 4,800; 12,000, 60/40 | 247; 275; 252; 286 | 100; 102; 107; 119 | 5.5 to 7 s |
| | 1,200, 60/40 for a day | 275 | 107 | 5.5 s |
| | 1,200, 90/10; 1,200, 97/3; 4,800, 97/3 | 606; 679; 673 | 254; 282; 336 | 19 to 27 s |

Without reports (every report deferred: one condition in `reportPeers`), `bench --peers 40 --absent 336` had not finished adding its absent peers after 7 minutes, and was stopped.
With the budget its storm takes 1.8, 2.5 and 1.8 s, against 2.7, 2.0 and 2.1 s without absent peers. So reports stay. The budget has four parts, which were reasoned and not measured apart:

- It counts gaps in the ring, not only peers. 336 of 376 peers make at most 40 gaps and need their reports; a 60/40 split of 300 makes 72 on each side and does not.
- The probe interval grows with the archive. Otherwise all peers would report before the first reports reached them.
- What exceeds the budget waits for two days. A limit on the rate alone must exceed the churn, and would report the other side within hours.
- Joins add to it, so churn is free at any size.

The price is that most of a mass failure stays eligible for two days, and senders hedge around it. Monitors therefore also skip local suspects.
Still proportional to the population: a split of more than 36 hours, and the reports about a minority below about 4%, which arrive too slowly to exhaust the budget.

## Routes

Pushes have a token bucket, and skip routes with a learner. Beyond it an exchange sends positions, and gets only newer routes. Digests shrank from 9 bytes to 3.
`TestPeerCostDoesNotGrowWithThePopulation`, whole simulated peers, without streams, snapshots, reads or TLS. The second column also lacks the keep-alive calls.

| kB a peer at 300 and 1,200 peers | Before | After |
|---|---|---|
| Storm, 60 s | 18; 70 | 13; 40 (104 at 4,800) |
| Split of 70 s and heal, 120 s | 184; 652 | 122; 172 |
| Directories agree after the storm | 2 s; 12 s | 2 s; 38 s |

A storm still grows, because every peer must get the alert and each changed route once: 10 kB at 1,200 peers, and 35 kB at 4,800. The test allows three copies of those.
With real peers (800 objects each, one run, 60 s) the message bytes without snapshots are 130 and 147 kB, and the handshakes 18 and 24. The additional handshakes are those of handoffs and reads.

Two later changes are not in that table. Their figures are for 1,200 peers and 90 s, with the alerted peers switched off:

| Change | Gain for each peer |
|---|---|
| Reports about the peers of a large alert are deferred | 47 pushes instead of 94; 34 kB instead of 50 |
| If only routes differ, a reply has only their digests | 1.4 kB of digests instead of about 7 |

Three attempts to cut the remaining pushes were dropped. Two stopped the refill of tokens during a backlog: 1 to 10% fewer messages, and agreement up to 26 s later.
The third relayed only to subscribers, and batched routes for 10 s: no fewer messages, agreement 15 s later, and the loss of 336 of 376 peers was not known within 2 minutes.

The late agreement is not the gossip's tail. A peer has 45 stale routes when the storm ends, 6.5 after 3 s and 1.3 after 6 s, but groups go on changing
their members for 24 s. Exchanges every 1 or 1.5 s instead of 3 gained nothing in three seeds.

### Pushes during a backlog

The test later failed with 1.34 times the messages in a storm. Route pushes grew from 7 to 46 for each peer, and the messages of exchanges from about 19 to 47:
each refilled token cost a message on every link for one route, and expedited exchanges ran in addition to the rounds. Seed 1, where a peer of 300 sends 220 to 225 messages:

| Design | Messages for each of 1,200 peers | Agreement after the storm |
|---|---|---|
| Before | 296 | 37 s |
| A backlog advances the next round, and has no timer of its own | 293 | 39 s |
| A route beyond the budget restarts the refill | 284 | 42 s |
| **Both** | 272 | 47 s |
| Both, and queued routes are discarded | 270 | 49 s |
| Batches of up to 4 s | 293 | 39 s |
| 4 tokens instead of 16 | 305 | 45 s |
| The first change, and pulled routes are not pushed | 290 | 46 s |

So the refill now stops after all. On seeds 0 to 3 the factor is 1.06 to 1.24, and was 1.10 to 1.34. The price is that the last of 1,200 directories agrees
39 to 47 s after a storm instead of 33 to 37 s, and 25 to 35 s after a heal instead of 14 to 20 s. A storm also costs each peer about 0.6 more handshakes.
With 6 objects for each peer instead of 2, the factor of messages is 1.09 to 1.30, but that of handshakes is 1.18 to 1.41 (before: 1.16 to 1.37).

### Orders

An order now goes to a file of its own. At 12,000 peers that replaces 0.7 MB written and 0.7 MB erased on each peer by the size of the order.

## Faults under overload

A hung disk counts only timer ticks that are on time, and a failed dial only against a peer that answers a ping within 1 s.
That rule did not save `failing_handoffs`: with scheduling delays of up to 2 s some pings are quick by chance, and a healthy peer declared it after 75 s.
The check is deleted. A sender whose streams fail falls behind and declines offers, and `doctor` reports its overdue documents.

## Standing

Only witnesses renew a lease, and a check first asks the 9 peers that last answered as connected. Such a check is an execution of the former one in which 7 requests are late.
What is lost is incidental: revoked peers that fill most of each other's samples now learn of that from gossip, and no longer also from a renewal.

| 300 real peers, side by side, 120 s, one run | Before | After |
|---|---|---|
| `GetView` calls; all messages | 92; 764 | 24; 615 |
| Connections; percent of a core | 71; 0.17 | 49; 0.16 |

A resumed peer holds group requests until its check ends. The first version released them past the refusal of a peer that had just learned of its revocation, which an existing test caught.

An idle peer takes 0.08% of a core. No single cause is large: the disk probe is 5% of that, the dial probe 4%, and the maintenance timer 4%. The Go scheduler is 38%.
The probes stay at 10 s, because a sick peer must get no work after 30 s.

## Size

| Event with 100,000 peers (`-bench EventsWith100000Peers`) | ms |
|---|---|
| A draw that finds nobody; it was 126 | 0.35 |
| Expiry, every 10 minutes | 6 |
| Alert on a domain; it was 85 | 29 |
| Encoding the file, every 83 minutes; it was 72 | 47 |

The last three still visit every record. A year of churn among 12,000 peers leaves 5.3 million IDs, at 15.1 bytes each in a table; the rest of a peer adds under 0.2.
At 1 million IDs the allocator's rounding makes that 16.5. Those 81 MB a year are the first limit, and a save of the file briefly needs twice as much again.
An administrator's cache never expired an address, and would have been full after three weeks of daily use.

## The known issue holds for one seed

`TestKnownIssuePeerCostGrowsWithThePopulation` expects a growth above 1.3. Seeds 1 to 3 give 1.296, 1.213 and 1.206 times the handshakes in the storm, and 1.304, 1.224 and 1.155 in the split.
It uses seed 1, so a change of the schedule will probably make it pass unexpectedly, without any gain. Twice the objects do not raise the growth: seed 0 then gives 1.303 and 1.105.
