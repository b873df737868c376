# A refused `put` named only the full storage of another peer

- **Found by:** A reading of the code, then shown on real processes.
- **Symptom:** The only peer with room was killed during the upload. The error said only that another had no storage (3 of 3 runs).
- **Cause:** The last failure replaced the earlier ones.
- **Fix:** A refusal is reported together with the last failure of a receiver that did not refuse.
- **Cost:** None.
- **Test:** `TestRefusedStoreReportsTheFailureOfTheOnlyReceiverWithRoom`.
