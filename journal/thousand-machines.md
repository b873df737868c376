# The run on 1,000 machines

The same script first ran on 10 machines at the same commit, with a 1,500-byte MTU. For the load and the first five minutes, a packet filter held every
new TCP connection for 2 s. That caused no election and no witness replacement, raised the read p99 to 4.2 s, and made 1% of reads time out.

| | 100 machines, 120 peers each | 1,000 machines, 12 peers each | Why |
|---|---|---|---|
| CPU and memory per peer | 0.42%, 39.6 MB | 0.42%, 39.7 MB | The cost follows the population, not the machines. |
| Read p50, p99 | 12 ms, 90 ms | 30 ms, 158 ms | Probably first packets: a generator with 3 reads a second rarely has an open connection. |
| Evacuation, median and last | 26 s, 40 s | 16 s, 36 s | 2.5 times the CPU per peer. |
| Elections in the storm | 955 | 500 | About 170 are transfers of leadership. Fewer leaders starve, but some still do. |
| Load | 0.3% of the stores repeated | 256 of 40 million repeated | Each shard loaded whole groups. |

## Open faults

None of these is fixed, and none has a regression test. The causes are guesses.

- **The sharded audit left 17 groups unchecked** and called about 100 running peers unreachable. All shards start together, and one probe of 6 s excludes a
  group or peer from the whole audit. The network also reported broken links to four machines. The audit should ask again at its end. The sampler had reached
  every group 30 s earlier. No second audit fitted the time, and `status` from one machine with 1 vCPU did not finish in 45 s.
  Both have since been fixed, with tests: see [audit.md](audit.md#transient-failures).
- **A peer without a seat reached 927 connections** around the split, against a target of 200. Only outbound connections are limited to 200, so these were
  inbound, perhaps from the load generators' directory pulls, which favour the profile's few contacts. Since confirmed and fixed: [connections.md](connections.md).
- **One group did not answer for about 20 s longer than the others after the heal**, and the last evacuation took 36 s.
- **The split replaced about 1,500 healthy witnesses**, as the 30 s rule requires. That work doubles the CPU per peer while the backlog drains.
