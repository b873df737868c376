# After a common power failure, the receivers withheld their free space for minutes

- **Found by:** An independent tester of the [label checksum](bug-stale-label-page-loses-its-bytes.md), on real processes. That change had introduced it.
- **Symptom:** With 1,024 healthy groups and storage 64% full, a peer in danger had found no receiver after 75 s.
- **Cause:** A peer without a valid checksum retains the space of its wiped copies until every group has answered. Unless it evacuated itself, it asked two groups a second, which takes 512 s.
- **Fix:** It asks 32 groups at a time if the retained bytes exceed a tenth of its available space. The same evacuation then took 12.8 s in one run, and 9.9 s before the checksum.
- **Cost:** Such peers send their queries together after a common power failure. That load was not measured on a large fleet. The space is still withheld for 10 s after the last answer.
- **Limit:** A document that fits only with that last tenth still waits for the paced check.
- **Test:** `TestEvacuationGetsTheRetainedSpaceOfRebootedReceivers`.
