# The tenth recovery of a group never finished

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** After nine recoveries from four survivors each, a ledger had 452,609 horizons. The next recovery stayed closed, and called its running survivors unreachable.
- **Cause:** Each merge appended all horizons of its survivor, and each page carries them. The pages exceeded the size limit of a command.
- **Fix:** A ledger retains only the highest horizon of each generation, which implies the others. A ledger that has grown shrinks before it creates its pages.
- **Cost:** None.
- **Test:** `TestRepeatedRecoveriesLeaveOneHorizonForEachGeneration`.
