# `restic prune` ignored a lock whose holder reached no witness

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes, with the gateway's `--timeout 500ms`.
- **Symptom:** In a split that the client spanned, `prune` deleted the packs of a paused backup. `stat` and `ls` showed no damage of its lock, although `get` was refused.
- **Cause:** A holder confirms its copy by itself, but serves it only with a witness majority. The gateway's check of the locks relied on that confirmation.
- **Fix:** A listing of `locks/` reads each lock.
- **Cost:** One read for each lock, and one timeout for the refusal.
- **Still open:** `stat` and `ls` report no damage in that state. The copy is intact, so no repair is missed. A majority for each listed document was not built. `TestKnownIssueStatReportsNoDamageOfAHolderThatReachesNoWitness`.
- **Test:** `TestGatewayListsNoLockOfResticWhoseHolderReachesNoWitness`.
