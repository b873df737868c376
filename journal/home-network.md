# The emulated home network

## Problem

Delay and rate limits came from a TCP proxy. It terminates TCP, so a benchmark saw no slow start, no router queue, no loss
and no NAT. With 20 Mbit/s uplinks it reported a read p99 of 1.4 s and a longest hold duration of 71 s, where real machines
on such links gave 5.5 s and broke the bound on rotation.

## Design

Each home is a host namespace and a router namespace. The router runs the kernel's NAT, and its external interface is a tun
device. The benchmark's process reads all those devices, and computes each packet's queueing, transmission, delay and loss.

| Option | Outcome |
|---|---|
| `netem` | The kernel lacks it. |
| `tbf` on the routers, and a program only for the delay | Not built. The program sees every packet anyway. A queue in virtual time is ten lines, changes without a system call, and counts its drops. |
| NAT in the program too | Not built. Simultaneous open and miniupnpd must meet a NAT that we did not write. |
| One thread for 16 homes, waking every millisecond | It reached 85% of a core with household flows on a busy machine, so a thread now has 8. |

24 homes at 8.9 Mbit/s cost 1.1 cores at a load average of 117, with 16 homes a thread. In that profile 88% is system calls, and 73% is
the kernel's work inside the write to the tun device: forwarding, the receiver's TCP and its wake-up. Passing large segments would save
most of that, but the wake-up for each packet is a cost of the peer that we want to measure. They pass only while the links are off:
1.6 GB load in 2.5 to 4.1 s.

Four uploads achieve 18.8 to 19.1 Mbit/s, of a possible 19.13. An HTTPS GET on a new connection takes 3.2 round trips, of which
rounding up to a histogram bucket explains up to 0.14.

Clients run in the benchmark's process, so the process moves into a private namespace, and a test runs again in a process of its own.
One namespace for all tests would be simpler to use, but their networks would have to share its routes.

Public addresses are in 198.18.0.0/15. miniupnpd refuses to map ports of reserved addresses, so only the homes that run it use 11.0.0.0/16.
No namespace has a way out.

## An older wire version

The client is part of what we measure, so the old side needs its own. `scripts/build-baseline.sh` compiles the benchmark's
packages into the old tree, and `--binary` runs the released executable as the peers. Driving both through the command line
would have needed no build, but could not measure a warm client. The cost is that the baseline has the figures of the first
benchmark only.

## Figures of ebe09b5

`bench --links home --seed N`: 24 peers, 4 groups, 7,999 lognormal documents, a 60 s epoch, 120 s measured. The machine had 32 cores
and was shared, at load averages of 50 to 300, which inflates CPU times.

| Figure | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Longest hold duration at a sample, s | 79.2 | 77.1 | 98.7 |
| Rotation, share of goodput | 44.2% | 45.6% | 44.6% |
| Read p50 and p99, s | 0.82, 4.07 | 0.89, 4.63 | 0.89, 4.44 |
| Plain GET p50 and p99, s | 0.51, 1.32 | 0.53, 1.38 | 0.53, 1.44 |
| Two-copy window p99, s | 2.22 | 2.03 | 2.53 |
| Failed transfers | 3 | 1 | 4 |
| Network bytes per payload byte; with packet headers | 1.043; 1.118 | 1.050; 1.123 | 1.055; 1.129 |
| One peer: share of a core; MB | 4.1%; 28.2 | 4.0%; 28.7 | 4.4%; 28.1 |
| Round trips: new holder; one-off get | 7.6; 18.1 | 7.6; 18.9 | 7.6; 19.7 |
| Packets delivered late | 0.27% | 0.35% | 0.66% |

One run each, with seed 1:

| Further options | Result | Late packets |
|---|---|---|
| `--sizes 4k --round-trip 100ms --warmup 15s --duration 45s` | 6.3 round trips from a new holder, and 13.8 for a one-off get. With 4 groups every holder is already connected to its leaders; a large archive needs 2 more. | 0 |
| `--scenario storm` | The four peers took 25.0, 47.9, 45.1 and 46.6 s, against 20.6, 37.7, 35.7 and 32.6 s of bytes ÷ goodput. Other reads: 0.97 and 3.73 s. | 0.7% |
| `--scenario storm --hot-reads 180` | The hot holder still had 333 copies when we stopped it after 231 s. The largest peer had 238 MB. 405 objects overdue. | 1.9% |
| `--objects 14400` | 71.8% of goodput, with a hold duration of 119 s. | 14% |
| `--household-upload 0.5 --household-download 0.125` | Hold duration 161 s, 333 overdue; reads 1.8 and 6.8 s. | 18% |
| `--links mixed --outbound-only 0` | Hold duration 191 s, which was the whole run; 445 overdue. | 0.3% |
| `--links mixed` | 3 handoffs/s of 133, 1,120 failed transfers, and 7,674 objects overdue. | 0 |
