# Handoff speed

## Problem

The aim is 200,000 handoffs/s of 4 KiB on 32 cores, at no more than twice the CPU of a move without consensus (30 µs an object).
The [baseline](baseline.md) needed 104 µs beside reads. [first-release-figures.md](first-release-figures.md) has the result.

## Roofline

A sealed object of 4 KiB has 4,290 bytes. AMD EPYC, 32 vCPUs, ext4 without a journal on virtio.

| Resource | Least per handoff | Supply | Handoffs/s |
|---|---|---|---|
| CPU | 8 µs for four AES-GCM passes and SHA-256; 7 µs for copies through the page cache and TCP | 32 cores | 2,100,000 |
| fsync | 13 a transfer: 3 on the holders, 10 on the witnesses | 14,500/s | 285,000 in batches of 256; 1,140,000 in batches of 1,024 |
| **Disk bandwidth** | 4,560 bytes: the object, its tag, and its slot written and wiped | 1.7 to 2.4 GB/s (16 direct writers) | **370,000 to 520,000** |

The measured 268,000 committed handoffs/s write 1.39 GB/s at the device, with 41 to 48% of the CPU idle. That was all that was due; the saturation point was not measured.

## Profile

At first about half of the CPU was spent per transfer, not per object: the scheduler, the runtime's monitor thread, log appends and control messages.
On this virtual machine waking a thread is expensive, and `finish_task_switch` alone had 20% of the samples. The first three changes gave the second column.

| Share of the peers' CPU, 16 peers | Before, 133 µs on a very busy machine | After, 36 µs |
|---|---|---|
| AES-GCM and SHA-256 | 11% | 23% |
| Runtime monitor thread (`sysmon`) | 14% | 11% |
| Scheduler | 10% | 5% |
| Witness log appends | 6% | 4% |
| Search of the ledger's tree | 7% | under 3% |
| Garbage collector's marking | 7% | 4% |
| AES key setup | 2% | 4% |

## Each change against its parent

`custody bench --peers 16 --groups 8 --objects 200000 --epoch 5s --reads 0 --writes 0`. The variants ran at the same time on separate cores, three times, on a
busy machine. The ranges show how the noise changed between rounds. CPU µs per committed handoff:

| Change | Before | After | Gain in the median |
|---|---|---|---|
| Batches of 1,024 instead of 256 (`e266c25`, [batch-cap.md](batch-cap.md)) | 69.8 (44.9–70.5) | 47.0 (29.9–49.6) | 33% |
| Each record points to its successor in the last batch, which saves the tree search (`135aae6`) | 47.0 (29.9–49.6) | 40.4 (25.9–45.0) | 14% |
| No append that only announces a commit index (`c2a5b3b`) | 40.4 (25.9–45.0) | 39.7 (25.4–42.9) | 2%, within the noise |
| The leader checks digests and logs the commit without them (`5cddb25`) | 46.1 (43.9–56.9) | 45.3 (41.8–53.1) | 2%, within the noise |
| Timer slack of 300 µs | 39.7 (25.4–42.9) | 34.8 (22.3–39.3) | 12% |

- **Commit notices** were half of an entry's Raft messages, so they should matter more for small batches; that was not measured. Followers now apply an entry, and hear
  of each other's watermarks, with the next append or heartbeat: up to 0.5 s later. They still receive the entry itself at once.
- **Digests** cost bytes more than CPU. Without them, disk bytes per payload byte fell from 1.30 to 1.19, network bytes from 1.12 to 1.05, and resident memory from 146 to 124 MB.
- **Timer slack** slows the monitor thread, which otherwise polls every 20 µs after each wake-up. It also delays the release of a processor that blocks in fsync, so reads were
  checked on an idle machine (100 peers, 67,000 handoffs/s, 3,000 reads/s). With the shipped 500 µs, CPU fell from 136 (135–158) to 128 (116–140) µs, and read p99 was
  6.1 (5.6–7.6) ms against 6.7 (6.4–8.3). With 1 ms, quiet peers fell from 0.43 (0.41–0.45) to 0.39 (0.36–0.40)% of a core. It needs a build without cgo, as releases are.

## What failed, or was left

- **Less CPU did not raise the rate.** The first three changes cut CPU by a quarter and left the rate within the baseline's range. The guess had been that fsyncs were the limit; the
  rate stayed the same with a quarter of the transfers, so bytes were the better explanation. That led to the shorter commit.
- **Timer slack only while a peer is quiet** was built and dropped. Setting it for all threads stops every goroutine until each system call returns, so a change during a slow fsync would stall the peer.
- **No zero-filled growth of the witness log for records above 8 KiB** changed nothing measurable: 1.17 (1.17–1.18) disk bytes per payload byte against 1.18 (1.16–1.19).
- **The client's seal** takes roughly 45 µs an object, with MD5 (14%), SHA-256 (13%) and allocation (19%) as its largest parts. It was left, because the bulk load exceeds 50,000 objects/s.
- **Not built:** a ledger without pointers (marking is 4%), and delayed appends to the followers outside the quorum, which would leave an entry on only three disks for longer.
  Go's AES allocates each key schedule, and one key per object is what lets an object be wiped alone.
- A checkpoint is encoded inside one event. It stopped a witness with several seats for 65 to 210 ms on the busy machine.
- **Small batches remain expensive**: 3 to 10 ms of CPU a transfer on the busy machine. With 1,000 objects a peer they also exceed 1.5 disk bytes per payload byte in the processes' accounting,
  which [overstates small writes](copy-storage.md).
