# Groups beyond a split delayed an evacuation

- **Found by:** An earlier independent tester, on real processes. The script was lost, so the case was rebuilt in the simulator.
- **Symptom:** Copies with a reachable majority and receiver waited.
- **Cause:** Requests to unreachable groups used up the dial slots and the budget for placement hints.
- **Fix:** In an evacuation, groups with a connected majority have their own budget and need no dial slot. Skipping the slot always was tried, and undid the pacing after a restart.
- **Cost:** Up to twice as many requests for hints in an evacuation.
- **Test:** `TestGroupsWithoutAMajorityDoNotDelayAnEvacuation`.
