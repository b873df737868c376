# The fleet's fault test on one machine

## Problem

The [last run on 1,000 machines](twelve-thousand-peers.md#on-1000-machines) ended with 1,536 duplicates, 214 answers of "not found", and 9 to 41% of the reads answered after the heal.
Broken links and an interrupted import were blamed, without proof. `scripts/fleet-run.sh` had also gone from 8 read-backs in flight to 1 after refusals. No virtual machines were available again.

## Method

`scripts/fleet-on-one-machine.sh` runs the unchanged steps of that script in one network namespace for each machine, with 12 peers and a load generator in each, and 8 read-backs in flight.
It adds scans of the disks with `custody inspect`. A spare copy is one of two copies of an object that are both in two scans, 20 s apart, during the split. It is then followed until it is gone.
Churn is 50% an hour, ten times the required rate, so that a short run has some. Half of the killed peers never return, and their documents stay stranded.

## Runs

Other work shared the 32 cores, and the load average was between 70 and 350.

| Run | Trial | 1 | 2 |
|---|---|---|---|
| Code | eb875c4 | ccf47f3 | d10bc66 |
| Peers; objects; epoch | 60; 20,000; 30 s | 240; 800,000; 180 s | 480; 1,600,000; 180 s |
| Cores that the peers used | 1 | 3 | 4.4, and 10 after the heal |
| Storm: last empty disk | Not noted | 7 s | 15 s or less |
| Reads answered after the heal, without dead holders | 97.6% | 99.9% | 91.9%; see below |
| Spare copies at the heal, and when a scan found none | 43; 21 s | 115; 47 s | 134; 44 s |
| Read-backs answered; refused | 3,834; 62 | 46,214; 936 | 85,594; 1,913 |
| Audit: missing, duplicated, overdue; stranded | 0; 325 | 0; 17,287 | 0; 36,659 |
| Wrong answers | 0 | 0 | 0 |

Each audit covered every shard and record, and a final scan found no spare copy. The stranded documents are fewer than the removed peers took, because some were overwritten.
In the numbered runs each refused read-back had a holder whose machine refused the connection, so 8 in flight caused none.
The first scan after the heal waits 20 s for the machine that lost power, so those times are upper bounds.

In run 2 a scan delayed the heal by about 5 s, and the range of the figure did not move with it. From 5 s after the actual heal, every read of a running holder was answered until the end of that range. The script now uses the actual time.

Run 3 repeated run 1 at c07c8ed, with seed 9268. It had no wrong answer, and answered every read of a running holder after the heal. Its 106 spare copies were gone after 22 s.
The read-back had 45,972 answers and 1,102 unreachable holders, and the audit 20,906 stranded documents and no other finding.

Run 4 repeated it at 96b3fbb, with seed 14530, at a load average of over 100. It had no wrong answer. Its 119 spare copies were gone after 50 s. The read-back had 46,560 answers and 889 unreachable holders, and the audit 15,972 stranded documents and no other finding.
In the 40 s that began 4 s after the heal, only 89.5% of the reads of running holders were answered: 760 found no majority. The cause was not traced. The last 65 s had 99.995%.

Run 5 repeated it at 6b5d652, with seed 11369, under less load. It had no wrong answer, and answered 99.6% of those reads in the 45 s after the heal. Its 143 spare copies were gone after 37 s.
The read-back had 45,591 answers and 1,103 unreachable holders, and the audit 21,223 stranded documents and no other finding.

## What this shows

A split leaves spare copies, and each was wiped after the heal. That supports the explanation of the duplicates by links that stayed broken. With a complete import, no answer was "not found".
It does not explain the slow recovery on 1,000 machines: this has at most 40 load generators, no latency and no packet loss.
