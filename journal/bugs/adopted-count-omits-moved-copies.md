# A recovery did not count the copies that moved before their adoption

- **Found by:** A test on real processes, which once reported 289 of 301 documents as adopted. The simulator reproduced a short count.
- **Symptom:** `adopted_count` was too low, although every document was recovered.
- **Cause:** A holder that evacuates, as a newly recruited witness does, can hand a listed copy to the rebuilt group before the `Adopt` that names it. The group then answers that this copy is superseded.
- **Fix:** The run that starts a generation also counts a refused version if the group's record has that version, intact. For a closed group, which lists no records, it uses the number of intact ones. Neither needs a further message.
- **Cost:** None.
- **Limit:** A later run counts only what it adopts itself, and the leader may have been faster. Its exact count is therefore tested in the simulator.
- **Test:** `TestRecoveryCountsACopyThatHasMovedBeforeItsAdoption`, `TestResumedRecoveryCountsTheCopiesOfAReturningHolder`.
