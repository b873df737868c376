# Three regions

One run at `e14e08d`, with `scripts/fleet-run.sh`: 1,440 peers on 120 one-core virtual machines in three regions 40, 90 and 150 ms apart, with 0.2% loss between regions,
an MTU of 1,500 and no rate limit. The virtual network uses the machines' own cores. The archive had 4.8 million objects of 4 KiB, 123 groups and a 10-minute epoch.
60 load generators made 360 verified reads and 4 overwrites a second.

| | Steady | Alert on 240 peers | 60/40 split of 70 s | Heal | Power loss on 6 machines |
|---|---|---|---|---|---|
| Measured for | 110 s | 40 s | 60 s | 30 s | 50 s |
| Handoffs/s, counted up to 8,000 | 8,000 | 8,000 | 2,846 in the groups that could be sampled | 8,000 | 7,803 |
| Failed transfers | 0 | 111 | 24 | 12 | 2 |
| Reads answered | 100% | 99.5% | 31.9% | 86.2% | 97.5% |
| Read p50 | **139 ms** | 196 ms | 302 ms | 290 ms | 165 ms |
| Read p99 | **605 ms** | **3.3 s** | 1.7 s | **5.8 s** | 784 ms |
| Two-copy window p99 | **1.1 s** | **9.3 s** | **1.1 s** | **6.8 s** | **0.9 s** |
| CPU per peer, share of a core | 0.39% | 0.93% | 0.84% | 1.45% | 0.57% |
| Resident MB per peer, mean (max) | 36 (57) | 40 (93) | 40 (107) | 45 (87) | 39 (78) |
| Elections, witness replacements | 0, 0 | 20, 104 | 1, 111 | 12, 46 | 5, 0 |

- No answer was wrong. The audit checked all 4,800,000 objects and found none missing, duplicated, overdue or stranded.
- The targets are a steady p50 of 100 ms and p99 of 550 ms, twice the steady p99 in a storm and after a heal, and a two-copy window of 0.5 s.
- Every refused read named an unreachable holder or majority. After the heal, 6 of 131 writes were refused for another reason, and 4 had an unknown outcome.
- The last disk was empty 18 s after the alert, among the 228 peers whose logs survived the later power loss.
- The run lasted 530 s, which is less than an epoch. Its longest hold duration, 593 s, therefore does not test the deadline.
