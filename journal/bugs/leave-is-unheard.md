# `leave` succeeded although no other peer had heard it

- **Found by:** A reading of the code.
- **Symptom:** A peer without a connection printed "has left the archive", and the archive kept it as an unreachable peer.
- **Cause:** The peer recorded `left`, pushed it by gossip, which has no acknowledgement, and exited 2 s later.
- **Fix:** The peer records `left` only after two peers have acknowledged `leaving`, and exits only after two have acknowledged `left`. A marker file covers the time between, so that `leave` exits with 4 after a crash there. `AnnounceRecord` is the message, so earlier releases acknowledge it too.
- **Rejected:** Announcing `left` before it is durable. After a crash, `danger --clear` could then revive a peer that others treat as retired.
- **Cost:** A peer without a connection, or with an expired certificate, cannot finish `leave`. An acknowledgement shows only that the record is in that peer's memory.
- **Test:** `TestLeaveWaitsUntilOtherPeersConfirmIt`, `TestLeaveReportsADepartureThatNoPeerConfirmed`.
