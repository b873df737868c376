# Gossip and checks in a storm

## Problem

In a storm of 12,000 peers on saturated machines, a peer sent 119 `DirectoryEntries` in 45 s, of which exchanges explain at most 16. `GetView` caused 5.2 of its 33 handshakes in 40 s.
The directory's own code took under 2% of the peers' time, so the cost is in the packets and handshakes. None of the changes below has run at full scale.

We had guessed that most pages repeat what the receiver has. The counters do not need that: 1,259 replacements change a route of about 150 bytes up to three times each, which exceeds the 220 kB of pages and pushes.

## 1. Two links during a backlog

Each flush cost an offer, its reply and a push on each of about six links, while expedited exchanges delivered the same entries.
Simulated, one seed: 500 peers, with 20 changed records and 10 changed routes a second for 60 s.

| Links of a flush during a backlog | Messages for each peer | kB | Agreement after the last change |
|---|---|---|---|
| All, with offers (before) | 687 | 283 | 26.2 s |
| **2** | 277 | 290 | 26.2 s |
| 1 | 250 | 275 | 26.9 s |
| 0 | 225 | 270 | 28.5 s |

Orders, a peer's own record and rare urgent records still go to every link. So do refutations, because a report of absence takes effect after 8 s. A heal therefore gains little.
`TestBacklogLimitsPushesExceptOrders` has 6.5 messages a second instead of 10.9.

The storm of `TestPeerCost` has no wave of records, because its peers crash instead of announcing their stop. With 1,200 peers and seed 1, it has 290 messages instead of 303, and the split 559 instead of 571.
The price is that the last directory agrees later: 52 s after the storm instead of 48 s, and 40 s after the heal instead of 32 s.

## 2. Substitutes in a check

One late or unconnected answer made a check dial the other seven peers of its sample. It now asks two for each late peer and one for each unconnected one, and the rest at most 1 s later.
The conditions that end a check are unchanged, so it is an execution of the former one with late requests. A check that needs the whole sample ends up to 1 s later.

With one slow peer a witness asks 11 peers instead of 16. In the storm above, which has no slow replies, a peer makes 17.6 handshakes instead of 18.3, and in the split 18.2 instead of 18.8.
That run's last directory agreed 64 s after the storm, and those of the other seeds after 43 to 45 s.

## 3. The benchmark's own views

Each of 190 shards compared views every 5 s, and each comparison starts five checks of nine calls. By calculation that was 13 of a peer's 33 `GetView` calls in 75 s, and the session's own period halves it.
This lowers the load of the measurement, and not the cost of the product.

## Left

- The renewals of leases are most of the other `GetView` calls: nine calls in about 22 s for each witness. Fewer need a longer lease or a smaller sample.
- `ls --stranded` asks each holder about each copy. `ListUnreadableRecords` would be quick, but would omit a copy that a running holder has lost unnoticed.
- `status` still asks each group directly. A gatherer needs a further kind of delegation for that.
