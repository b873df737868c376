# `audit` succeeded beside a disk that it had not checked

- **Found by:** A review of the stated limits.
- **Symptom:** A holder was killed, and its only document deleted. `audit` exited with 0, while the copy was still on that disk.
- **Cause:** An unreachable peer counted as fine if no record named it.
- **Fix:** Any unchecked peer that is not retired makes the audit incomplete. The message says whether every recorded document was found.
- **Rejected:** Exiting with 0 unless a group lists an unconfirmed wipe on that peer. The list has only deleted and overwritten versions, and only the last 4,096. It lacks a sender that died between
  the commit and its wipe, the receiver of an aborted transfer, and a restored disk, which is the second part of the test. In each case the groups have the same state as beside an empty disk, however long the absence.
- **Cost:** An archive with churn rarely gets exit code 0. Exit code 1 still means a violation, and the audit still does not wait for an absent peer.
- **Test:** `TestAuditIsIncompleteBesideASpareOnAStoppedPeer`. `TestAbsentPeerWithoutDocumentsCausesNoWarningAndNoWait` now expects 4 from `audit`.
