# A recovery forgot that a stripe had been reported as protection

- **Found by:** The simulator's oracle of tolerance, seed 201 of `TestRecoveryWithParitySeeds`.
- **Symptom:** After a recovery, a write that should have waited for a fill lowered the tolerance of protected documents.
- **Cause:** A stripe that is not established only has to keep its members readable. The survivor's log ended before the entry that had established this one.
- **Fix:** Every stripe of an earlier generation must keep the target.
- **Cost:** After a recovery, a write may wait for the dispersal of such a stripe.
- **Test:** `TestRecoveredStripeKeepsItsMarginAlthoughItIsNotEstablished`.
