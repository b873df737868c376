# `parity=off` removed the stripes of documents that were reported as being rebuilt

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** A holder died just after `parity=off`. `revoke --dry-run` and `recover` promised a rebuild of its 44 documents, and an epoch later they were lost.
- **Cause:** The setting stopped all repair at once, but the stripes stayed for an epoch and were reported as decodable. They were then removed whatever the state of their members.
- **Fix:** While stripes remain, the leader still marks holders and rebuilds. It keeps a stripe that may yet decode until each member is available. A preview counts on no stripe once parity is off, because that stripe may end before the revocation.
- **Cost:** Even after `--force`, the stripes of an absent holder take space until it returns or `rebuild_after` has passed. Deletes do not wait for them.
- **Test:** `TestParityOffKeepsAStripeUntilItsUnavailableMemberIsRebuilt`, `TestRevocationPreviewPromisesNoRebuildOnceParityIsOff`.
