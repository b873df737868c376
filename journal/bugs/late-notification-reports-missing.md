# A late notification made an evacuated peer report a missing document

- **Found by:** A reading of the code by an independent tester, confirmed in the simulator.
- **Symptom:** An empty peer in danger listed a copy as `missing`, and was not safe, for as long as it could not reach the copy's group.
- **Cause:** The leader had listed the copy before its handoff, and the list arrived after the wipe. The holder took it for a copy whose label was lost.
- **Fix:** The holder remembers the copies that became obsolete in the last one to two minutes, at most 8,192, and ignores them in a notification of the same generation. A later one, or one after a restart, still waits for the group, which errs on the safe side.
- **Cost:** Up to about 0.7 MB of memory.
- **Test:** `TestLateNotificationOfAWipedCopyReportsNoLoss`.
