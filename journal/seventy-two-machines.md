# The scheduler on 72 machines

## Question

The scheduler was built on emulated homes with 20 Mbit/s up, 100 down and CUBIC. Does it help on the machines on which the problem was first seen?

One run with the product code of `8d39bc4`, through `scripts/fleet-run.sh`: 72 one-core virtual machines with one peer each, 12 groups, 240,000 lognormal documents,
a 10-minute epoch, 18 reads a second, 1,230 s. Three regions were 40, 90 and 150 ms apart, and each machine added 10 ms and 0.1% loss. Links had 20 Mbit/s **each** way, and BBR.
54 machines also ran readers, which shared their peer's link. Six others lost power at about 440 s and 1,090 s, and twelve were alerted at 615 s.

## Result

| | `ebe09b5`, an earlier run | Steady, 300 s | Storm, 410 s |
|---|---|---|---|
| Longest hold duration at a sample | 803 s in the storm, with 732 objects overdue | Under one epoch had passed | 638 s, none overdue |
| Evacuation over bytes ÷ link rate | 1.43 to 1.76 | | 1.28 to 1.49 |
| Read p50 and p99 | 0.69 and 5.5 s | 0.60 and 5.3 s | 0.82 and 8.9 s |
| Two-copy p99 | 4.2 s | 2.0 s | 2.8 s |
| Failed transfers | 334 in 280 s | 15 | 470 |
| Network bytes per payload byte | 1.09 | 1.06 | 1.06 |
| One peer | 3.0% of a core, 43 MB | 3.1%, 46 MB | 3.4%, 48 MB |

No answer was wrong. Receivers committed at least 134 partial batches, and the audit of all 240,000 records found none missing or duplicated.
After the second power loss a sample showed a hold duration of 654 s. Samples were 10 s apart, so the run does not exclude one just above 660 s.

**By the benchmark's rule these figures do not count.** With 432 read-backs at once and every peer up, 29 of 1,203 were refused at first.
With 54 at once, 3 were. A repetition answered each correctly.

## Conclusion

Rotation keeps up in a storm, and `peers` showed 17 to 20 Mbit/s for 65 of the 72 uplinks, so the measurement works on a real network.
The read tail did not improve. The suspected cause, not yet tested, is the downlink: senders pace their own uplinks, but several can choose one receiver,
which on the emulated homes has five times the rate. Every warning about recurring handoff failures named `slow_receiver`.
The next step is to give the emulated homes equal rates each way, and to let a receiver admit streams by its measured downlink.

## With paced streams

Three further runs had the same machines, faults and timing. Their imports ran before the links were limited.
Two of them then killed and restarted every peer, so that each would measure its link anew.

| | Restarted, `192446f` | Restarted, `1236323` | Not restarted, `1236323` |
|---|---|---|---|
| Longest hold in the first wave of deadlines | **742 s** | **863 s** | 594 s before the alert |
| Longest hold later in the storm | **745 s** | **697 s** | 653 s |
| Fullest peer over the mean | 1.79 | 1.82 | 1.25 |
| Steady read p99; two-copy p99 | 3.6 s; 1.2 s | 3.4 s; 1.4 s | 3.9 s; 1.6 s |
| Failed transfers in the storm | 677 | 639 | 212 |

No answer was wrong, and every audit was complete and clean. The restarts exposed three faults.

1. **An inconclusive measurement counted as an unlimited link.** In the first run that happened more than ten times in the storm. [paced-streams.md](paced-streams.md) has the fix. The 66 machines of the second run that kept their power had no such result after the start.
2. **The plan counted on an unlimited link.** Two peers of the second run measured no limit while the limits were being applied. They had nothing due, so no stream corrected that for
   7 minutes, and by then their load could not leave in time. The plan of a wave now uses the rate of a home link. A unit test covers that; the run was not repeated.
3. **A restart forgets the spread of first hold durations.** It is not on disk, so after an import all deadlines fall together, and that wave recurs. The links carried it at
   1.45 times the mean rate, but not beside an evacuation into downlinks of 20 Mbit/s. The next section has the fix. One restarted peer causes no such wave.

## The wave, the 653 s hold and the refused read-backs

**The wave.** A restarting peer now advances each deadline that is later than an even spacing of its batches. That needs nothing on disk, and barely moves deadlines that are spread already.
Storing the first hold duration would have changed the label format. In the simulator, with 20 Mbit/s each way and a 5-minute epoch, the first fifth of the epoch after the restart used 0% of the uplinks.
Now each fifth uses 46 to 54% over five seeds, where 47% is due, and the longest hold is 293 s.

**The hold of 653 s** was not a backlog. In the samples of 18 of the 54 load generators the oldest copy aged past 606 s, one second each second, and the figure then fell back at once. So single batches were stuck.
Every warning named `slow_receiver`, and a sender leaves such a receiver only if the stream would end 30 s late, so two of them use up the grace period.
By reading, a search that had lifted its limit after 1 s went to the least loaded peer, also if that one had declined for its full downlink. Such a peer now counts as behind.
One pair of storms on emulated symmetric links, at a 60 s epoch with 9% of the packets late, gave this. **It shows no gain in the hold duration.**

| | Before | After |
|---|---|---|
| Longest hold, s | 75 | 77 |
| Evacuation's excess, s | 15.5 | 8.5 |
| Read p99 over a plain GET | 3.4 | 2.0 |
| Two-copy p99, ms | 3,422 | 2,527 |

**The read-backs.** All ten had the verdict `no_majority`, one on each of ten machines, while every group had its majority. Three more had `holder_unreachable`. Their messages were not kept.
In the run before them, each example of that verdict was a holder that answered a ping but sent no header in time, and two of those five holders were also named as slow receivers.
The probable cause is therefore a full downlink, which rotation shared with 8 concurrent read-backs. That is not proven.

## With deadlines spread after a restart

One run at `4e2f374` restarted every peer after the links were limited, and had the same faults.

| | First epoch | Storm |
|---|---|---|
| Longest hold at a sample | 585 s | 651 s |
| Fullest peer over the mean | 1.22 | 1.19 |
| Failed transfers | 19 | 471 |

No hold broke the deadline of 660 s, no answer was wrong, receivers committed at least 173 partial batches, and the audit was complete and clean.
The read-back had one read at a time on each machine instead of eight, and still 2 of 1,272 were refused at first.

The load is still not even. Rotation ran at about 600 handoffs a second for five minutes and then at 200, against a mean of 400, and the read p99 followed it from 10 s to 2 s.
We have not found out why the first handoffs start that early. The second wave met the storm. Counting a full downlink as behind did not shorten the longest hold, which was 653 s before.
