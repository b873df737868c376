# A split or a short absence left stripes on one peer

- **Found by:** Independent testing of parity.
- **Symptom:** After a split of 75 s among 12 peers, the loss of one holder destroyed 49 to 107 of 2,000 protected documents.
- **Cause:** A fill replaced the records of intact rows on absent holders by new rows on the few present ones, and nothing moved a shard of a stripe that had all its slots.
- **Fix:** [The tolerance](../stripe-tolerance.md) bounds the rows that a fill replaces, at its prepare and at its commit. The leader has concentrated shards moved.
- **Cost:** A mass failure needs several fills of one stripe.
- **Test:** `TestFillReplacesOnlyAsManyAbsentRowsAsTheTargetAdmits`, `TestStripesAreDispersedAgainAfterAnEvacuationToOneHolder`.
