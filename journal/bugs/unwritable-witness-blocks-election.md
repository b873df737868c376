# One witness with a failing disk stopped its group

- **Found by:** An independent tester of progress, on real processes.
- **Symptom:** Four killed followers restarted beside a former leader that had an uncommitted entry and could not write. They elected nobody in 171 s.
- **Cause:** They took that log as their floor, although its replica could never send it.
- **Fix:** A killed process is now trusted, and has no floor. After a reboot the floor is needed, because the followers may have lost that entry. They then name the stalled witness as the one that they wait for.
- **Cost:** After a common reboot, an unwritable witness with the freshest log counts like a dead one; see [the restart rule](rolled-back-witness-votes.md).
- **Test:** `TestUnwritableWitnessBlocksNoElectionOfKilledVoters`, `TestRebootedVotersNameTheUnwritableWitnessThatTheyWaitFor`.
