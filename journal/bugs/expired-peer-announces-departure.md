# An expired peer could announce that it had left

- **Found by:** A reading of the code.
- **Symptom:** `AnnounceRecord` admits an expired peer so that it can report danger. It could also retire itself, which gives up its copies, or return after it had left.
- **Cause:** The handler checked only that the record had the caller's ID.
- **Fix:** A restricted caller's record is refused if it would change whether the peer has left. The first fix counted a revocation as a departure, which inverted the rule for a revoked peer.
- **Cost:** An expired peer must be renewed before it can finish `leave`.
- **Test:** `TestExpiredPeerCannotAnnounceADepartureOrAReturn`, `TestRevocationIsNoDepartureInAnAnnouncement`.
