# Where the time goes at full scale

## Question

Parity, seven voters, monitors and placement classes had run on at most 480 peers. With 12,000 peers and 40 million documents, nearly every exchange is
between strangers, which one machine cannot show. Which phase is furthest from its limit there, and is it busy, waiting, or in a tail?

## Method

`scripts/fleet-run.sh` runs the phases and samples each machine's counters; `scripts/fleet-summary.py` and `custody bench merge` print the figures.

The **limit** is the larger of two times. The processors need 35 µs for each move of 4 KiB, which is the [bare move](one-machine-figures.md) with TLS, encryption and fsync,
and 2.8 ms for the two [handshakes](handshake.md) of each batch of 256. A disk writes 155 MB/s: 17 MB/s kept one busy for 11% of the time. Protecting a document counts as three moves.
The limit ignores the virtual network, which runs on the same cores.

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
