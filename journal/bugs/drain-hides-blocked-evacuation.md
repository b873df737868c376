# A refused `revoke --drain` lowered `evacuation_blocked` to a warning

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The same documents stayed on the same threatened disk.
- **Cause:** The rule tested the state, which a drain order turns into `leaving`.
- **Fix:** It also tests the alert and the volunteer's report.
- **Cost:** None.
- **Test:** `TestVerdictSeparatesLostStrandedAndSlowDocuments`.
