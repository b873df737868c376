# Open: a new witness keeps its group's documents while rotation is paused

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 90 s after a repair it still had 7 to 9 copies.
- **Cause:** A pause stopped every handoff except those of an evacuation.
- **Tried:** Making a witness's batches due in a pause. Copies were left after the 10 s that its test allowed. The cause was not found in time, so the change was not kept.
- **Cost:** None.
- **Test:** `TestKnownIssueNewWitnessKeepsItsGroupInAPause`.
