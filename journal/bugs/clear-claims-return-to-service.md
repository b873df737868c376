# `danger --clear` said "back in service" on a drained or revoked peer

- **Found by:** A reading of the code.
- **Symptom:** The peer kept refusing everything. A stopped peer also ignored an alert.
- **Cause:** The command looked only for an alert, and only in the report of a running peer.
- **Fix:** It checks for a revocation, a drain and an alert, in the saved directory if the peer is stopped.
- **Cost:** None.
- **Test:** `TestClearedDangerDoesNotReturnADrainedOrRevokedPeerToService`.
