# One late witness stops its groups in the upgrade from 0.1.0

- **Found by:** An independent tester of the promises, on real processes.
- **Symptom:** With nine of ten peers upgraded, 8 of 16 groups had no majority.
- **Cause:** 0.1.0 leaves no volatile watermark, so each upgraded witness [waits for every voter](rolled-back-witness-votes.md). A peer of that release has another wire version, and cannot answer.
- **Attempt:** A build in which four of five voters suffice passes the case. But it elects a leader without an acknowledged delete in `TestRestoredWitnessesWaitForOneLateWitnessOfFive`. Withdrawn; the simulator keeps it as a mutation.
- **Proof:** In one execution, four witnesses stop and are upgraded. In the other they are backed up at that moment, commit a delete with the fifth, and are restored and upgraded. 0.1.0 writes nothing outside its data directory, so the running witnesses have the same state, with logs of that release. The second execution must refuse. Limiting the attempt to such logs therefore does not help.
- **Still open:** `TestKnownIssueWitnessThatIsLateForTheFirstUpgradeStopsItsGroup`. It is a refusal, and ends when the witness is upgraded.
