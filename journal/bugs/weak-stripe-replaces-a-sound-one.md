# Restriping replaced a dispersed stripe by a concentrated one

- **Found by:** Independent testing of parity.
- **Symptom:** After five of seven holders had been away for 20 s, a compaction left documents that one loss destroyed.
- **Cause:** The successor was judged by its number of shards.
- **Fix:** It needs [the tolerance](../stripe-tolerance.md) of the target or of the old stripe. Holders that are marked as missing no longer count as present for a new stripe.
- **Cost:** Both stripes exist until the new one is dispersed.
- **Test:** `TestStripeStaysUntilItsSuccessorHasTheTarget`.
