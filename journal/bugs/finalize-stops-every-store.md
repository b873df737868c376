# `upgrade finalize` stopped every store

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** With 7 of 12 peers upgraded and five witnesses, `finalize` succeeded, and no `put` did afterwards.
- **Cause:** It required two upgraded holders, but a new stripe needs three, and the outdated peers count as enrolled.
- **Fix:** Where stores wait for parity, it requires the number that the leader uses.
- **Cost:** One more volunteer must upgrade first.
- **Test:** `TestUpgradeNeedsTheHoldersOfAStripeWhereStoresAwaitParity`.
