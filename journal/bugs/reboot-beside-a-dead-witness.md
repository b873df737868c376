# Open: a reboot beside a dead witness stops a small group

- **Found by:** The review of [the restart rule](rolled-back-witness-votes.md), confirmed in the simulator.
- **Symptom:** Of three witnesses, one is dead and one reboots. The group refuses until the first returns, or is revoked and the group is recovered. A group of five does so after a write that its stopped monitors did not save.
- **Cause:** A rebooted disk may be a restored one, and the dead witness may have the only other copy of an entry.
- **Why the monitors cannot close the first case:** Let leader L commit a handoff with follower A, while B lags. The sender wipes its copy. L dies within the 5 s before the monitors learn of handoffs, and A is restored.
  A, B and the monitors then have exactly the state of a run in which A only rebooted and no handoff took place. A rule that resumes there resumes here, and the document's only copy is on a peer that the ledger does not name.
  That is one restored disk, which is promised to be harmless. The monitors would have to save every entry before its effect, which makes them voters: use five witnesses.
- **Why no rule closes the second:** Had two of the four rebooted witnesses been restored to before that write, with the dead one as the third of its majority, all answers would be those of a run without the write. Only a monitor can tell the two apart, and none was running.
  Refusing every write without monitors would close it, but stops a healthy majority for as long as its other peers sleep.
- **Test:** `TestKnownIssueRebootBesideADeadWitnessStopsItsGroup`, `TestKnownIssueWriteDuringAShutdownStopsItsGroupAfterTheReboot`.
