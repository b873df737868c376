# The invitation of a peer that had left could be used again

- **Found by:** A reading of the code.
- **Symptom:** The new process revived an ID that clients and witnesses treat as retired for good.
- **Cause:** Only the state file of the first data directory refused a start.
- **Fix:** A peer without a record of its own asks its contacts, and refuses to start if they know it as left. A restored backup of the data directory, which has such a record, still rejoins. Asking at every start would delay each one beside a silent peer, and making `left` final in the merge would keep the tables of two releases from converging.
- **Cost:** None.
- **Test:** `TestInvitationOfAPeerThatLeftIsRefused`, `TestKnownIssueRestoredBackupOfADepartedPeerRejoins`.
- **Also open:** An independent tester reused the invitation by keeping the first start offline for 4 s. No contact answers then, and refusing would stop every first start without a network. The cause is the same: a later revision overrides `left`.
