# The dense peak: a window, and fewer disk requests

## Problem

With parity, 100 peers on one machine completed 70,000 to 130,000 handoffs a second however many were due, and up to a quarter of the writes failed.
[Admission by the disk's queue](disk-admission.md) answered the writes, but left 75,000 a second: each receiver sees only its share of a common disk, so together they still queued over a second of work.
The refused senders made 18,000 offers a second.

## The roofline

AMD EPYC guests with 32 vCPUs, and ext4 without a journal on one virtio queue. That queue has 256 descriptors and no indirect ones, and the device pays for each physically contiguous segment.
Bare writers overwrite 2 MiB, call `fdatasync`, and read it back with `O_DIRECT`. Each figure is one run of 1.5 s unless stated.

| Bare writers | MB/s written |
|---|---|
| No read-back; the same from 4 KiB folios; the same into new blocks | 4,950; 2,330; 2,430 |
| Read-back into ordinary memory, in reads of 256 KiB; of 2 MiB | 1,430; 1,420 |
| **Read-back into a huge page** | **2,310**, and 1,890 on another machine |
| Direct writes from that page too; direct writes and a cached read-back | 2,550; 1,080 |
| A huge page, with files of 3.3 GB for 12 s; of 6.7 GB for 25 s | 1,930; 2,060 |
| **The same with 13 GB** | 1,800 for 4 s, **about 440 for 15 s**, and then 2,100 again |

A small request takes 11 µs, and an `fdatasync` adds one for the inode. Two runs of the peers with different request counts fit 16 µs for each request, and 3,600 MB/s of reads and writes together.

A handoff reads 5,500 bytes and writes 6,200, with parity, labels and the witness log. The bytes alone therefore allow **300,000** a second, and with today's 0.09 requests for each **210,000**.
The processors allow 320,000, at 100 µs.

**The last row explains the old collapse.** Beyond about 8 GB of recently written blocks the device slows to a quarter, probably because its host limits dirty pages. We could not look at the host.
A million documents with their parity occupy over 12 GB, and the peers alternated between 200,000 and 85,000 a second with the disk always busy. `c229af4` has no parity, and so half the bytes.

## The changes

Each row is one or two samples of 9 s, with 250,000 due: 500,000 documents in 32 groups, and a 2 s epoch. Switches in a scratch build separated the changes on one running archive, except the third.
The faster samples of the first and fourth row also had no start pacing, which changed nothing by itself.
The host adds an error of about 10%, and more where its other guests were busy.

| Change | Thousand handoffs/s without; with | Also |
|---|---|---|
| A window of one full batch for the rotation of an unlimited link | 100; 180 | Two-copy p99 from 3.9 to 1.0 s, and a seventh of the offers. A window of two batches gave 118. |
| Read-back into a huge page | 157; 180 | It costs a peer that receives large batches 2 MiB of memory. |
| Growing the files ahead | 180; 201 | 27,000 disk requests a second became 21,000. The object files had 13,900 extents, and now 2,800; the label files 12,500, and now 2,700. |
| Retaining space that had to grow again | 156; 181 before the previous row, and no difference after it | Up to a third of the written bytes had gone to blocks that were just punched out. These samples had no trim at all. |
| Writes that end at multiples of 256 KiB; erasing a log from a huge zero page | Not measured alone | Each saves an estimated 2% of the device's time. |

**The window** counts the bytes of the handoffs that began within the last second, so a stalled receiver stops nothing for longer. It grows with the round trip, because a fixed limit of two handoffs would starve a long link.
New parity passes it. Limited links and evacuations have none. Its cost on disks that are not shared is one batch at a time for each sender, and at least 2 MB/s; the simulator's slow disks still complete documents with 0.55 of their rate.

**The files** now grow by half their contents, up to 16 MiB and 128 KiB. Free space that a file retains is bounded by the larger of 32 MiB and its contents, plus up to 96 MiB that it had to allocate again. It counts against the quota, and an empty store returns it.

## What failed

| Attempt | Result |
|---|---|
| A fixed limit of one or two handoffs, also for parity | Up to 192,000 a second, but no write was confirmed: its parity never left the encoder. |
| Evicting an extent before a large write, so that it gets large folios | 185,000 against 192,000 |
| No start pacing; a window of 0.3 MiB | 202,000 and 205,000 against 195,000 to 202,000. The latter halved the two-copy p99, but would serialize the small batches of a small archive. |
| 16 groups and so larger batches | 198,000 |
| Restarting one loaded archive for each sample | Its cold caches and its backlog hid every difference. |

The witness log was the expected culprit, with 58% of the fsyncs. It already overwrites zeros, and takes a quarter of the requests and a tenth of the written bytes. Recycling its file would save about 3%, and the group index's fsync 2%; neither was built.
We found no way for a program to avoid the inode write, because every write changes the modification time.

## Where the time goes

`EPOCH=40s GROUP_COUNT=32 benchmarks/dense/measure.sh 500000 2700ms,2700ms,2s,1250ms --warmup 5s --duration 10s` alternated with `ba9d0474`, three runs each. It had all these changes, and lacked some unrelated commits of `4d510f3e`. Every audit was complete and clean, and every read was answered.

| Due | Thousand handoffs/s | `ba9d0474` | Two-copy p99, s | `ba9d0474` | Writes answered | `ba9d0474` |
|---|---|---|---|---|---|---|
| 185,000 | 172, 172, 169 | 128, 99, 68 | 0.6, 0.8, 0.7 | 10, 7, 13 | All | 99, 95, 75% |
| 185,000 again | 159, 147, 141 | 70, 85, 75 | 1.0, 1.2, 1.4 | 15, 10, 11 | All | 78, 83, 87% |
| 250,000 | 192, 186, 195 | 77, 121, 96 | 0.8, 0.9, 0.9 | 13, 12, 11 | All | 82, 95, 86% |
| 400,000 | 200, 202, 174 | 74, 88, 128 | 1.3, 0.9, 1.1 | 13, 16, 12 | All | 78, 82, 92% |

We did not find why the second sample is always the lowest; the host may then write back the load.

With 64 groups at `4d510f3e`, `340000 5s,2250ms --warmup 10s` and `800000 4s --warmup 25s` alternated likewise. Our timeout ended the first run of `ba9d0474`, on a disturbed host. The other audits were clean.

| Due | Thousand handoffs/s | `ba9d0474` | Two-copy p99, s | `ba9d0474` | Writes answered | `ba9d0474` | Fullest peer over the mean | `ba9d0474` |
|---|---|---|---|---|---|---|---|---|
| 68,000 | All | All | 0.04, 0.05, 0.06 | 0.09, 0.06 | All | All | 1.4 | 1.3, 1.5 |
| 151,000 | 148, 134, 145 | 114, 106 | 0.9, 1.1, 0.9 | 4.6, 5.8 | All | All | 1.6, 1.8, 1.5 | 1.5, 1.4 |
| 200,000, of 800,000 documents | 137, 115, 115 | 133, 74 | 1.9, 2.9, 3.7 | 17, 22 | All | 80, 55% | **3.6, 2.9, 3.0** | 1.4, 1.4 |

**In a long overload the loads become uneven, which is new.** The window is the probable cause: a full peer sends no faster than an empty one. A window in proportion to the load has not been tried.
The simulator did not support that guess. A peer whose handoffs took 0.8 s longer reached 1.5 times the mean with the window, and 1.8 without it. But where all disks except one refuse offers as busy, that peer reaches 4 to 5 times the mean within 20 s:
`TestKnownIssueOverloadConcentratesDocumentsOnOnePeer`. Waiting for a busy peer instead would slow rotation in every overload, and was not tried.

| 250,000 due | |
|---|---|
| An epoch's 500,000 handoffs | 2.6 s. The limit is 1.7 s for the bytes, and 2.4 s with the requests. |
| The longest hold | 5.8 to 9.7 s. We did not record the median and the 90% of the peers. |
| A read: median; slowest 1% | 4 ms; 18 to 35 ms |
| A confirmed write | 0.8 s; 1.2 to 1.3 s |
| Processors, in a separate sample | 40% user, 28% kernel, 30% idle. The profile is flat: wake-ups and notifications take 13%, and the leader's tolerance check 1%. |
| The disk, in a trace of 4 s | It had a request for 99% of the time, and 43 on average. 10,800 requests a second had at most 16 KiB, 4,700 up to 300 kB, and 1,400 carried the batches. |

The peers wait for the disk. The last ones are probably those that hold the most, because each has the same window.

## What stands in the way

- **250,000 needs half as many requests**, or a second disk. A transfer has three fsyncs with their read-backs, and ten appends, and nearly half of all transfers are the rows of overwrites. Without overwrites the rate was 4 to 8% higher.
- **Parity's rotation yields to documents.** In an overload it adds 13 to 18% to the network's bytes instead of 25 to 30%, so the rate that keeps up with everything is lower than the peak.
- **An archive beyond the host's limit** gets 115,000 to 137,000 a second on these machines. The bare writers' slow phase allows only about 80,000.
