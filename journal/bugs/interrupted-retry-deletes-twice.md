# An interrupted retry in a closed group made a delete apply twice

- **Found by:** An independent tester of [the earlier fix](closed-group-displaces-outcome.md), on real processes.
- **Symptom:** A gateway retried a keyed delete while the rebuilt group awaited the only witness that knew of it, and was cut off during a retry. After the merge, its next retry deleted a newer version.
- **Cause:** Each retry passed the refused request IDs of its key, and sent the next one. An interrupted run repeated that later ID without asking about the first again. A delayed copy of it could also apply by itself.
- **Fix:** A closed group never marks a refusal as `unrecovered` as repeated, and a client passes such an ID only with that mark. No later ID is therefore sent while a merge can replace the refusal.
- **Cost:** None. A retry in a closed group now adds one log entry, instead of one for each earlier refusal.
- **Test:** `TestInterruptedDeleteInAClosedGroupDoesNotApplyTwice`.
