# Restored witnesses that could not lead blocked the recovery

- **Found by:** An independent tester of [the fix for restored witnesses](restored-witnesses-in-newer-route.md), on real processes.
- **Symptom:** The group refused every request, and `recover-group` answered that it was alive.
- **Cause:** Restored witnesses count as disqualified only once their log reaches the position of the known route, and it grew by one entry for each election.
- **Fix:** A majority counts as alive only if one of the members has a log that reaches the route. Without a rollback, every majority includes such a member.
- **Cost:** None.
- **Test:** `TestRecoveryOfRestoredWitnessesAdoptsTheStoresThatTheyLack`.
