# An overwrite, a release and the removal of a surplus row trusted outdated states

- **Found by:** A review of the ledger.
- **Symptom:** In constructed ledgers, the commit of an overwrite after losses, or after a release, left another member undecodable.
- **Cause:** The guard ran only at the prepare. A release counted the members that were being overwritten, and ran while a recovery could still add members. A surplus row was removed as soon as the holder of its member answered, even from an empty disk.
- **Fix:** The commit checks again, a release keeps each member protected and waits for the recovery, and a surplus row stays until the holder has read its member from the device.
- **Cost:** A refused commit sends its bytes again. A returning holder reads each member whose slot was filled.
- **Test:** `TestOverwriteIsCheckedAgainAtItsCommit`, `TestReleaseKeepsMembersProtectedOrInAnEvacuationReadable`, `TestReleaseWaitsWhileARecoveryMayAddMembers`, `TestSurplusRowStaysUntilItsMemberIsVerified`.
