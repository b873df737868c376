# A delete in a full archive stripped the parity of other documents

- **Found by:** Independent testing of the stripe rules.
- **Symptom:** At 65% of the storage, `rm --recursive` left 131 of 600 other documents unprotected, and exited with 4. The loss of one peer then destroyed 28.
- **Cause:** Stores ignored parity, so they filled the space that fills need. A peer above 90% handed rows to any receiver. A release only had to keep each member's tolerance, so a stripe at 0 could lose every row.
- **Fix:** Parity counts against a store wherever protection is promised. A handoff for space keeps a tolerance of 1, and a release requires one. The fills of a finished delete end after a grace period.
- **Cost:** An archive is full sooner. Before, its last documents got no parity.
- **Tests:** `TestFullArchiveRefusesStoresAndKeepsItsParity`, `TestWeakStripeReleasesNoRow`.
