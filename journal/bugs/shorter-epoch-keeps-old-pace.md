# A running handoff ignored a shorter epoch

- **Found by:** An earlier independent tester, on real processes. The script was lost, so the case was rebuilt in the simulator.
- **Symptom:** A large document stayed until its former deadline.
- **Cause:** Only the deadlines of waiting batches were scaled.
- **Fix:** Those of running handoffs are scaled too.
- **Cost:** None.
- **Test:** `TestShorterEpochSpeedsUpARunningHandoff`.
