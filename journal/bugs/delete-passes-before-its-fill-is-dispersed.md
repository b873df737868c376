# A delete passed while its fill was still on the encoder

- **Found by:** Independent testing of parity.
- **Symptom:** During `rm --recursive`, the loss of that one peer destroyed a document that nobody had deleted.
- **Cause:** The guard took the rows on an encoder for one shard, and ignored that the encoder also had old rows and members of the stripe.
- **Fix:** [The tolerance](../stripe-tolerance.md) counts every shard for its holder, and a row stands in for a member only off its encoder.
- **Cost:** Such a delete also waits for the handoff of its row.
- **Test:** `TestDeleteWaitsUntilItsFillHasLeftTheEncoder`, `TestBulkDeleteLeavesTheOtherDocumentsTheirTolerance`.
