# Open: a removed witness keeps its log beside two broken links

- **Found by:** An independent tester of recent fixes, on real processes. 71a83a0 does the same.
- **Symptom:** Among seven peers, a witness in danger lacked its links to the leader and one follower. The group removed it after 3 s, but it became safe only after the heal.
- **Cause:** A replica deletes its log once a majority of the new voters tells it that they have saved its removal. It reached two of four.
- **Not built:** Accepting half of the voters, or answers that others pass on. Either changes the rule that permits erasing a log, and must first pass `spec/restart.pml`. There was no time for that.
- **Cost:** None.
- **Test:** `TestKnownIssueRemovedWitnessKeepsItsLogBesideTwoCutLinks`.
