# Admitting transfers by the disk's queue

Nothing bounded rotation by the disk: [the bug](bugs/rotation-saturates-slow-disks.md) has the symptoms.

## The rule

The store times each sync of bytes, keys and wipes. That gives a rate, and a delay for the running syncs.
A receiver adds its reservations, and refuses an offer while the sum exceeds 0.5 s for the rotation of parity, 1 s for that of documents,
and 3 s for evacuations, the first dispersal of parity, and derivations that can wait. From 256 KiB, the limit is 1 s for a store and 2 s for its first parity. It refuses no smaller one, no salvage and no urgent repair.

- **Streams count by their rate, not their number.** A paced stream reaches the disk 4 s after its start. Counting it for that long would leave a disk of 1.5 MB/s idle for three quarters of the time. Not counting it would admit 13 streams at once. Each start therefore adds to a backlog, which drains at 1.25 times the measured rate.
- **A higher limit alone does not give an evacuation priority,** because each of its handoffs waits for four fsyncs in turn. Each one that arrives keeps rotation, large stores and their first parity away for 8 times its own time on the disk.
- **Writes need more than a bounded queue.** A confirmed write waits for about 15 fsyncs in turn. With a queue of 1 s, 1% of the writes were confirmed within the benchmark's timeout of 6 s, and new parity waited for slots that rotation took. It now starts first while receivers are busy. After a store or derivation whose keys took over 250 ms, the disk also refuses rotation for 5 s, and then accepts it for at least 1 s. Together these confirmed 95%; they were not measured apart on real processes.
- **A client waits for busy disks.** Each refusal restarts the timeout of its store, during the first four timeouts. [Without back pressure](bugs/import-saturates-slow-disks.md) an import outranked an evacuation.
- **A busy receiver is not replaced.** The sender waits for its placement class, for 30 s with documents, and without a limit with parity. A stream that stalls after its last byte only orders its receiver within the class. A second one demotes it.

## What failed

| Attempt | Result |
|---|---|
| A fixed limit of two handoffs | It ends the collapse, but cannot fill a long link. |
| A rate whose busy time decays continuously, and reservations that drain like streams | The evacuation still took over 90 s. Syncs end in groups, and their bytes then had full weight, so a disk of 1 MB/s measured 2.2. Prepares took 5 s, and eight reserved streams then began at once. |
| Refusing stores at 2 s, but no urgent derivation | It sufficed in the simulator, where no client waited for parity. On real processes 229 derivations were aborted for their disks, 31 stores failed, and the evacuation took over 150 s. |
| Timing only the bytes | 2,736 handoffs a second on a shared disk, but only 35% of the writes were answered: the keys took 5 s behind syncs of 1.3 s. |

A window at the sender was not needed for these disks, but [it is for a fast one that many peers share](dense-peak.md).

## Results

On real processes and a loaded machine, with a throttled block device:

| Case | Before | After |
|---|---|---|
| Danger on 12 disks of 1 MB/s, beside rotation (27 s with rotation paused) | over 90 s | 20 s |
| Danger on those disks, beside an import of 1 MB files | 137 s or more | 31 and 35 s |
| That import alone, for about 150 s | dozens of failed stores | 296 files stored, none failed, 249 of them still without parity |
| Six concurrent puts of 1 MB to those disks, for 150 s. This stays open: each writes 11 rows of parity twice. | 25 stored, 9 or 10 unconfirmed | 30 stored, 4 unconfirmed |
| 30 peers on one disk, with 10,000 handoffs a second due | 20 to 100 a second, no write answered | 2,912 a second, 95% of the writes confirmed, no duplicate |

In the simulator, whose disk now has a rate and one queue, with 12 peers and one seed. The load is the due bytes, with parity, as a share of the disks' rate:

| Links | Load | Share of the disks that completes documents | Longest hold, in epochs |
|---|---|---|---|
| Unlimited, epoch of 10 s | 2.0 | 0.21 → 0.50 | 15 → 6 |
| | 0.9 | 0.49 → 0.60 | 2.2 → 1.8 |
| | 0.5 | 0.39 → 0.39 | 1.1 → 1.0 |
| Home, epoch of 60 s | 2.0 | 0.00 → 0.29 | over 3.9 for both |
| | 0.9 | 0.08 → 0.54 | over 3.9 → 2.6 |
| | 0.5 | 0.36 → 0.40 | 2.0 → 1.2 |

A batch has up to 2 MB whatever the disk, so one batch alone stalls a disk below 250 KB/s.
The rate of a disk that has just become slow is outdated until a sync ends. In the simulator, 16 concurrent batches of one group at that moment still made 67 stores fail.
