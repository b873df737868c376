# A release beside a silent witness left a bare majority

- **Found by:** The promise checker on home links, with seed 9023518 at 1cdabb75.
- **Symptom:** A group of five had no majority again after two of its witness logs were damaged, 37 s apart. The run timed out.
- **Cause:** At the end, neither of those peers had a replica of the group. The first was still a voter, and was killed and cut off, when the leader released a leaving witness. The second log was damaged a second later, which left two of four voters.
  A group without a successor shrinks if the rest have a responsive majority. It removes a silent voter first only after 30 s, which each new leader counts anew. That the leader took this branch follows from the code, and the simulator reproduces it.
  No remaining voter had just rebooted, and the released witness still had its log, so neither the restart rule nor [the rule for deleting that log](removed-witness-keeps-its-log.md) was involved.
- **Fix:** A silent voter goes first whenever the removal of a responsive one would leave no voter to spare. Five voters then become three that survive one failure.
  The last removal before three voters is still [that of the evacuating one](danger-blocked-by-dead-witness.md).
- **Cost:** A voter that is only restarting can lose its seat after 2.5 s.
- **Test:** `TestReleaseBesideASilentWitnessLeavesASpareVoter`, `TestChooseRemovedVoter`.
