# A void revocation kept a peer out of service

- **Found by:** A test of the promises on nine real peers, in 5 of 6 runs. In the sixth, the peer never logged the order.
- **Symptom:** An administrator was revoked while two peers were cut off, and then revoked one of those with `--force`. After the heal that order was void, but 75 s later the peer still refused every request.
  Its documents were unreadable. Its log and `doctor` advised `salvage`, which exited with 2: "is not revoked".
- **Cause:** The table could undo an order, but the peer's reaction to one was irreversible.
- **Fix:** [The withdrawal is reversible](../void-revocations.md).
- **Test:** `TestPeerReturnsToServiceOnceItsRevocationIsVoid`, `TestVoidRevocationLosesNoGroup`.
