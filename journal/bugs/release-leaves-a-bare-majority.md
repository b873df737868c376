# Open: a release beside a silent witness leaves a bare majority

- **Found by:** The promise checker on home links, with seed 9023518 at 1cdabb75.
- **Symptom:** A group of five had no majority again after two of its witness logs were damaged, 37 s apart. The run timed out.
- **Cause:** At the end, neither of those peers had a replica of the group. The first was still a voter, and was killed and cut off, when the leader released a leaving witness. The second log was damaged a second later, which left two of four voters.
  A group without a successor shrinks if the rest have a responsive majority. It removes a silent voter first only after 30 s, which each new leader counts anew. That the leader took this branch follows from the code, and the simulator reproduces it.
  No remaining voter had just rebooted, and the released witness still had its log, so neither the restart rule nor [the rule for deleting that log](removed-witness-keeps-its-log.md) was involved.
- **Not tried:** Removing the silent voter first, which leaves three that survive one failure. It was found too late for a change of the repair to be tested.
  The checker also permits two unrepaired disks whatever the size of a group, so such a run can fail again.
- **Cost:** None.
- **Test:** `TestKnownIssueReleaseBesideASilentWitnessLeavesABareMajority`.
