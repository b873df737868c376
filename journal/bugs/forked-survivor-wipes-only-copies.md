# A recovery believed the silence of a forked log

- **Found by:** An independent tester of [the fix for restored witnesses](restored-witnesses-in-newer-route.md), on real processes.
- **Symptom:** Three witnesses were restored to before one was replaced, and elected leaders until they stopped. After `recover-group` without the replacement, acknowledged documents were "not found", and their holders wiped the only copies.
- **Cause:** The empty entries of those elections had taken the positions of the lost stores. The new generation took each transfer below its survivor's applied position for decided. Only a merge of the other history would have shown the fork.
- **Fix:** The run reports a possible fork if a survivor has committed another entry at the route's position, or most voters are disqualified or lack that entry. Silence then only withholds a version. [That detection was too narrow](lone-restored-survivor-wipes-only-copies.md).
- **Cost:** After such a recovery, also one of damaged logs, the remaining copies of deleted versions are kept until the administrator discards them. If the restored witnesses have acknowledged writes, older stores of the other history are kept instead of served.
- **Test:** `TestRecoveryOfRestoredWitnessesAdoptsTheStoresThatTheyLack`.
