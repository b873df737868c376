# Gatherers

**Problem.** `ls` of 25 documents asked 1,024 groups twice from the client's link, and then each holder. `status` made a handshake with each of 12,000 peers, at 1.2 ms of one processor each.
A handshake has about 5 kB, so even the 25 holders alone exceed the target of 100 kB.

**Floor.** Five handshakes and views to connect, 25 records of 250 bytes, and a few bytes for each group: about 50 kB in both directions, or 0.8 s at 256 kbit/s.

| Option | Judgement |
|---|---|
| Let any peer list for anyone | One seized key would read every sealed name and holder, and no scope of a collection would hold. |
| A replicated index of directories | Each store would write to two groups, and the index could be stale. |
| A tree of gatherers | Each level costs three round trips. Five contacts with 205 groups each need about 0.3 CPU-seconds each, by the cost of a handshake. Not built. |
| **The client's contacts ask, with a signed delegation** | Chosen. Their connections are open. A target verifies two signatures, and then handles the request as the signer's. |

**A gatherer reports only the ordinary.** A group with damage, a nameless record, an unconfirmed copy, a recovery, an isolated witness, over 32 matches or no prompt answer is omitted, and the client asks it as before.
So the rules for refusals, `ContinueOnError` and a slow link exist once, and a gatherer's own outage blames nobody. The client checks each included group's route against its views, as for a holder's confirmation.
A round ends 300 ms after its last reply, or as long after it as its slowest call took: among 7,000 witnesses a few are always dead.

## Measurements

40 peers, 1,024 groups of three, 2.2 million documents, no parity, all on four cores. The client is in its own network namespace behind `tc tbf`, without added delay. Bytes are those of its interface, in both directions.

| `ls` of 25 documents at 256 kbit/s | Seconds | kB |
|---|---|---|
| Before, one run | 25 | 1,382 |
| With gatherers, six runs | 1.5 to 3.2 | 96 to 212 |
| And [no hedges while replies arrive](first-comparison.md), three runs | 1.04 to 1.06 | 60 to 61 |

With only 40 peers, the first row lacks most of the handshakes of a large archive. At 100 kbit/s one run took 7 s and 175 kB, because the comparison still hedged.

**A prefix that ends within a segment** used to transfer everything below its parent. It now lists that level, and then all matching directories in one query.
`ls big/1999`, with 1,000 results among 2 million and no rate limit, fell from 8.0 s and 466 MB to 1.6 s and 0.8 MB. That includes the gatherers, which merge the directories of their groups.

**`status`**, with 400 peers and 34 groups on four cores, three alternating runs: the command took 0.73 to 0.81 CPU-seconds and 2.2 MB before, and 0.15 to 0.17 and 0.36 MB after.
With parity and these 400 peers, `ls` at 256 kbit/s took 1.0 s and 58 kB.

**Faults.** Eight clients stored, deleted and listed for 100 s among 24 peers and 64 groups with a 3 s epoch, while up to 7 peers at a time were paused.
Of 306 listings, 249 were complete and 57 exited with 4. None had a deleted or repeated name, and no complete one lacked an acknowledged name.

**A faster listing exposed an older fault.** `TestVerifyStopsAtADeadLinkAndBlamesNoDocument` cuts the link after 200 listed documents, which now falls among the reads instead of the listing.
There a bulk read spent three timeouts of 4 s in series, and `verify` stopped after 17.8 s. It now refuses at the first that shows a dead link: 6.0 to 9.8 s in five runs. The test is unchanged.

## What remains

- A listing with a fifth of the holders away asks a fifth of its non-empty groups directly, and the holders of their shards.
- A listing with over 32 matches in a group, or 256 kB for one gatherer, is direct. The gatherers' first pages are then wasted.
- `status` still asks each group directly, because its reply has a row for each holder, which a gatherer would only pass on. At 1,024 groups those handshakes are about 2 CPU-seconds.
