# Where the time goes at full scale

## Question

Parity, seven voters, monitors and placement classes had run on at most 480 peers. With 12,000 peers and 40 million documents, nearly every exchange is
between strangers, which one machine cannot show. Which phase is furthest from its limit there, and is it busy, waiting, or in a tail?

## Method

`scripts/fleet-run.sh` runs the phases and samples each machine's counters; `scripts/fleet-summary.py` and `custody bench merge` print the figures.

The **limit** is the larger of two times. The processors need 35 µs for each move of 4 KiB, which is the [bare move](one-machine-figures.md) with TLS, encryption and fsync,
and 2.8 ms for the two [handshakes](handshake.md) of each batch of 256. A disk writes 155 MB/s: 17 MB/s kept one busy for 11% of the time. Protecting a document counts as three moves.
That ignores the virtual network, which runs on the same cores. After run 2, bare TCP with four streams of 1 MiB between random machines moved 42 MB/s for each, at 44% of the processors.
A bare connect took 2.8 ms, and at most 92 ms; none failed. The limits of run 2 use that rate, which is the tightest of the three.

## Run 1, at `3ba4396b`

200 virtual machines with 2 vCPUs and 60 peers each; 1,024 groups; 3,000 reads and 30 overwrites a second; 5% churn an hour. The load lasted 315 s: an alert on 2,000 peers at 58 s, and a 60/40 split from 136 to 208 s.
It had no power loss and no whole epoch after the heal. **It failed**: 207,177 objects were overdue 100 s after the heal, when the machines were still saturated.

| Phase | Limit, s | Half, 90%, last, s | Peers | Load generator | Virtual network and kernel | Taken by the host | Idle | MB/s sent | Disk busy |
|---|---|---|---|---|---|---|---|---|---|
| Load | 5.5 | 132, 319, 391 | 38% | 7% | 27% | 11% | 17% | 12 | 11% |
| Protection, from the first load's end | 11 | 280, 868, over 986 | 31% | 4% | 27% | 13% | 25% | 7 | 8% |
| Steady rotation | 0.9% of the cores | | 19% | 4% | 20% | 14% | 44% | 3 | 5% |
| Storm: documents gone | 0.9 | 60, 141, 252 † | 36% | 9% | 32% | 15% | 9% | 6 | 7% |
| Storm: disk empty | 1.8 | 204, 247, 254 † | 37% | 9% | 33% | 16% | 6% | 5 | 7% |
| 40 s after the heal | 0.3 for the backlog | Not within 107 | 39% | 9% | 32% | 19% | 1% | 3 | 4% |
| Audit | Not counted | 118, 121, 126 | 24% | 5% | 24% | 13% | 34% | 4 | 5% |

The shares are means over all machines up to the 90%. The time that the machines waited for their disks, at most 1.3%, is part of "Idle".
† Of the 1,077 peers that had finished when the load ended. 1,996 had finished two minutes later.

| Reads | Answered | Median | Slowest 1% |
|---|---|---|---|
| Steady | 100% | 35 ms | 0.58 s |
| 40 s of the storm | 87% | 0.63 s | 5.8 s |
| Split | 18% | 1.7 s | 6.0 s |
| 35 s from 7 s after the heal | 40% | 1.6 s | 6.0 s |

**The machines were busy, and there is no tail of slow ones.** Those of the last tenth had the same use as the others in the storm; in the load they lost 15% instead of 11% to the host.
The last loads were late because the groups that were loaded first had begun to compute parity. The storm and the split then overtook the last groups' protection.

Little of that work moved documents. The virtual network costs nearly as much as the peers, and it pays for each packet.

| Cause | Evidence |
|---|---|
| Handshakes | 17% of the peers' time when steady, and 31% after the heal. 11 of a peer's 18 in 55 s connected a holder to the witnesses of a read. |
| The census of stripes for each status | 14% when steady, with one sample of each group in 5 s |
| Gossip | A fifth of the bytes of messages in the storm, and a quarter of the messages after the heal |
| Seats | 1,296 replacements in 40 s, whose snapshots were 45% of the bytes of messages; 2,229 elections in all |
| Fills beside holders that were only slow or cut off | 210,621 degraded stripes, and a tenth of the handshakes |

No answer was wrong. Once the load had ended, the archive recovered by itself, and the audit of all 40 million records found none missing, duplicated or overdue.
It listed 529 as stranded, and `status` later 293. The churn had begun while 286,543 documents had no parity, which would explain about 500 on the 21 removed peers, but we could not confirm that:
`ls --stranded` did not finish in 30 s. The read-back covered only 30,181 of their 79,199 documents, because the list was collected too early. It answered 37,420 reads and refused 88.

## Run 2, at `ddcc9791`

The same machines and load, after the changes to overload, batches, the census and listings. 190 machines had a load generator. The load lasted 910 s, with the alert at 88 s, the split from 177 to 250 s,
and a power loss on the other 10 machines at its end.

| Phase | Limit, s | Half, 90%, last, s | Peers | Load generator | Virtual network and kernel | Taken by the host | Idle | MB/s sent | Disk busy |
|---|---|---|---|---|---|---|---|---|---|
| Load | 20 | 142, 323, 435 | 37% | 6% | 27% | 12% | 18% | 12 | 11% |
| Protection of the first 167 machines' groups, from the first load's end | 61 | 269, 363, 773 | 34% | 3% | 26% | 12% | 26% | 11 | 11% |
| Steady rotation | 0.9% of the cores | | 17% | 3% | 19% | 13% | 49% | 3 | 5% |
| Storm: documents gone | 3.4 | 56, 75, 209 † | 36% | 6% | 35% | 15% | 8% | 8 | 10% |
| Storm: disk empty | 6.8 | 75, 83, 228 † | 34% | 6% | 36% | 15% | 10% | 8 | 9% |
| 10 to 40 s after the heal | 1.1 for the backlog | 99% of the reads from 40 s on | 37% | 8% | 33% | 16% | 6% | 6 | 8% |
| Audit | Not counted | 131, 134, 136, from the first one's start | 22% | 5% | 24% | 13% | 36% | 4 | 6% |

† Of 1,900 peers; the power loss erased the logs of the others. Churn killed two of them.

**The collapse is gone, but a storm is 11 times its limit, and the machines are still busy.** The tail of the storm is the split, which began 89 s after the alert.
The last tenth of the loads ran on machines that lost 21% to the host, against 12%, and their last 300,000 stores took 90 s although the machines had become idle.
The other 23 machines' groups were never seen without an unprotected document until the overwrites ended.

What stands in the way, for a mean peer in the first 40 s of the storm:

| Cost | Measured | Floor |
|---|---|---|
| Handshakes | 33.5, for 3.7 transfers | 7.4, and those of reads |
| Messages | 990 | 74, and those of reads |
| Snapshots for new witnesses | 706 kB, for 1,259 seats | They could follow the documents |
| Directory entries and pages | 220 kB | About 3,500 changes |

The changes that followed this run have not been run at this size: [storm-and-heal.md](storm-and-heal.md), [gossip-budgets.md](gossip-budgets.md).

### Why it does not count

| Finding | Cause |
|---|---|
| One wrong answer: a read returned a write that the benchmark did not know | Our phase `protect` ended after the run on 21 machines, and saved its outdated state over the run's. That machine's state file had no write at all. Only phases that read or write now save it. Those 21 shards' overwrites were therefore not read back. |
| 1,294 of 332,461 read-backs refused; 2,649 at first | We ended the read-back after 130 s, when 129 machines were still repeating reads. 1,520 decoding reads at once had saturated them. Each needs about eight new connections. |
| 507 objects of one group overdue in the audit; one group not checked | Both fell into that overload. The one object that we looked up had moved after 684 s. |
| 19 documents stranded, and as many unprotected | A new version waits for its stripe for 110 s in the median, so about 3,400 were always unprotected. 59 of 10,000 peers left for good, which predicts 20. |

The last row is a real loss. `put` acknowledges before parity exists, and the overwrite has already ended the protected version. Only `--wait-protected` reports that window to the writer.

Once the load had ended, `status` showed 231,666 documents as decodable, and no degraded stripe. From two minutes after the heal, no running peer held a document for over 647 s.

## Run 3: parity behind slow first packets

**Question.** Above 256 machines, the virtual network delays a packet to a machine that its sender has not contacted for 30 s. A decoding read and a derivation each contact about eight strangers,
and neither has run on such a network. Do protection, the storm and the read-back of departed peers complete there, at the 12 peers for each core of a run on 1,000 machines? The smallest cluster that shows it has 270.

One run at `2b11803b`, with 3,240 peers on 270 machines with 1 vCPU, 10.8 million documents, 256 groups, 810 reads and 8 overwrites a second. The load lasted 400 s, with the alert on 540 peers at 60 s,
the split from 140 to 210 s, and a power loss on 14 machines at its end. It is a rehearsal, and too short to count.

| | Steady | 40 s from the alert | 15 to 45 s after the heal |
|---|---|---|---|
| Reads answered; p99 | 100%; 86 ms | 99.997%; 0.66 s | 99.86%; 0.53 s |
| Two-copy window p99 | 0.13 s | 3.6 s | 0.19 s |
| Idle processors | 77% | 29 to 35% | 64% |

The alerted peers had no document after 15 s and empty disks after 19 s, except one that churn had killed, which needed 10 s after its restart.
The audit was complete after 82 s, with nothing missing, duplicated or overdue. At two reads for each machine, the read-back of 28,454 documents of departed peers took 43 s.
**So most of run 2's misses came from 30 peers for each core, and not from the protocol.** The two causes are confounded with the changes between the runs, however.

| Finding | Cause |
|---|---|
| Two groups needed 10 minutes to protect their import, and the others at most 4 | A new leader counted every document without a stripe as backlog, which has the budget of repair: 86 documents a second here. |
| Two documents of the 7 departed peers were lost | They had no parity yet. An overwrite waited 119 s for it in the median. |
| One of 52,771 read-backs was refused once, and then answered | Unknown. The benchmark now keeps the error of such a refusal. |
| `ls --stranded` did not end in 40 s | It reads every record. `audit` lists the same documents, and can be sharded. |

## Run 4: the full load on 1,000 cores

**Question.** Does the finished product keep every promise with 12,000 peers and 40 million documents on the 1,000 machines of the requirements, through churn, a storm, a split and a power loss,
and is every document of the departed peers read back? No run of that size has passed, and none had parity.

Only 500 machines could be had, so each got 2 vCPUs and 24 peers. The run is at `6929fc18`, with [early stripes](early-stripes.md), and 475 machines had a load generator. The load lasted 930 s,
with the alert at 90 s, the split from 175 to 245 s, and a power loss on the other 25 machines at its end. 64 peers were killed and returned, and 64 left for good.
The limits use the 42 MB/s of run 2. A bare TCP connect took 3.9 ms in the median and 53 ms at p99 in the storm; none of 7,809 outside the split failed.

| Phase | Limit, s | Half, 90%, last, s | Peers | Load generator | Taken by the host | Idle | MB/s sent | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Load | 8 | 67, 90, 161 | 17% | 18% | 15% | 30% | 7 | 10% |
| Protection, from the first load's end | 24 | 195, 205, 220 | 23% | 4% | 16% | 35% | 8 | 10% |
| Steady rotation | | | 7% | 2% | 14% | 62% | 1 | 3% |
| Storm: documents gone | 1.4 | 6.4, 10.6, 18.7 | 32% | 2% | 16% | 20% | 15 | 16% |
| Storm: disk empty | 2.7 | 11.1, 14.6, 28.9 | 25% | 2% | 16% | 26% | 13 | 14% |
| Audit | Not counted | 71, 75, 102 | 13% | 3% | 14% | 53% | 2 | 4% |
| Read-back | Not counted | 68, 74, 109 | 16% | 8% | 16% | 38% | 2 | 2% |

| | Steady | 40 s from the alert | Split | 10 to 40 s after the heal | From 2 minutes after it |
|---|---|---|---|---|---|
| Handoffs/s, of 66,667 that are due | All | 236,000 | 28,000 in the sampled groups | 95,000 | All |
| Reads answered (target 99.5%) | 100% | 99.998% | 39% | 99.996% | 100% |
| Read p50; p99 (target 1 s) | 28 ms; 0.19 s | 36 ms; 0.86 s | 2.4 s; 6.0 s | 36 ms; 0.82 s | 26 ms; 0.20 s |
| Two-copy window p99 (target 2 s) | 0.24 s | 2.6 s | 0.43 s | 0.58 s | 0.28 s |
| Until a write has parity, p50; p99 | 3.1 s; 4.1 s | 3.1 s; 7.1 s | 6.8 s; 19 s | 3.6 s; 100 s | 3.1 s; 4.2 s |
| CPU per peer, share of a core | 0.56% | 1.5% | 1.1% | 1.5% | 0.81% |

The storm's figures are of 1,999 peers; churn had removed the other one. None that reported an empty disk had a copy.
The protection includes the minute for which a leader waits after an import. The storm is now 5 times its limit, with a fifth of the processors idle, and the virtual network takes about as much of them as the peers.

**Every promise held.** No answer was wrong, no running peer held a document for over 647 s, and the audit of all 40 million records found none missing, duplicated or overdue. It still does not count by the benchmark's rule:

| Finding | Cause |
|---|---|
| One of the 252,780 documents of the departed peers was lost | It was an overwrite that had no stripe yet. About 80 were unprotected at any time, which predicts 0.5 for 64 departures. Run 2 had 3,400, and lost 19. |
| 438 further read-backs of 355,647 were refused within their 6 s, and answered when repeated | 950 decoding reads ran at once, at 3,500 a second. Of the 302 errors that were kept, 120 name one group, whose leader's machine had no idle time and lost a third to the host. Most others lacked shards when their time ended. |
| `ls` of a name's first characters took 212 and 232 s | All 40 million names are in one directory, and such a prefix reads all of its directory. Those two commands ran beside the last 9 minutes of the load. |

What stands in the way of the remaining targets was not traced at this size: the two-copy window of 2.6 s in the storm, and the 184 MB of the largest peer after the heal.
