# Open: a snapshot restarts under each new leader

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** A learner that had received 213 kB started again at offset 0.
- **Cause:** Each leader encodes its own snapshot, and two of one position can differ in their bytes.
- **Tried:** Nothing. Resuming needs a canonical encoding at an agreed position, which is a new format.
- **Cost:** None.
- **Test:** `TestKnownIssueNewLeaderRestartsASnapshot`.
