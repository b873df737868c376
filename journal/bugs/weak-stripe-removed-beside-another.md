# One of two weak stripes was removed, although only both protected a document

- **Found by:** The simulator, seed 53 of `TestRevocationBesideUnfinishedRecoverySeeds`, with parity and four more peers.
- **Symptom:** A document whose copy was lost had two stripes, each of which depended on another holder. After the removal of the older one, the loss of one peer would have destroyed it.
- **Cause:** `hasSuccessor` accepted a newer stripe that was no weaker than the old one, also at a tolerance of 0. Deletes and releases used the same rule.
- **Fix:** A successor stands in for an unavailable member only with a tolerance of 1. With an available member, two stripes at 0 both depend on its own holder, so they add nothing to each other.
- **Cost:** The old stripe stays until that member is rebuilt or returns, or the successor is dispersed.
- **Limit:** Higher tolerances are still compared one by one, so two stripes at 1 that together give 2 can become one. A stricter rule would keep replaced stripes for good where the target is out of reach.
- **Test:** `TestWeakStripeStaysBesideAWeakSuccessorOfAnUnavailableMember`.
