# After a common power failure, the receivers withheld their free space for minutes

- **Found by:** An independent tester of the [label checksum](stale-label-page-loses-its-bytes.md), on real processes. That change had introduced it.
- **Symptom:** With 1,024 healthy groups and storage 64% full, a peer in danger had found no receiver after 75 s.
- **Cause:** A peer without a valid checksum retains the space of its wiped copies until every group has answered. Unless it evacuated itself, it asked two groups a second, which takes 512 s.
- **Fix:** It asks 32 groups at a time if the retained bytes exceed a tenth of its available space. The same evacuation then took 12.8 s in one run, and 9.9 s before the checksum.
- **Cost:** Such peers send their queries together after a common power failure. The space is still withheld for 10 s after the last answer.
- **Load:** Every peer was killed and restarted without a checksum. The simulator counts each forwarded and repeated query, also before a group has its leader, and has no cost for CPU or handshakes.
  With 12,000 peers and 1,024 groups, each leader answers 12,000 peers, nearly all on a new connection. That was not measured.

| Archive | Check | Last retention ended after | Load |
|---|---|---|---|
| 60 real peers on 5 shared cores, 1,024 groups, 3,000 documents | None | | 93 s of CPU in 75 s; no `stat` failed, p99 266 ms |
| The same, two runs | 32 at a time | 32 and 34 s | 137 and 124 s of CPU; no `stat` failed, p99 273 and 293 ms |
| 600 simulated peers, 51 groups | Paced | 70 s | 2.0 queries for each peer and group, at most 34 a second to one peer |
| The same | 32 at a time | 37 s | 7.9 queries, at most 394 a second |

- **Limit:** A document that fits only with that last tenth still waits for the paced check.
- **Test:** `TestEvacuationGetsTheRetainedSpaceOfRebootedReceivers`. `TestStartChecksEndAfterACommonPowerFailure` gives the simulated rows with `-v -restart-peer-count 600 -restart-group-count 51`.
