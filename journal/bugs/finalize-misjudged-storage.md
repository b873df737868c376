# `upgrade finalize` misjudged the storage that it needs

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** With 100 documents in 64 groups it reported no shortage, and parity then filled the peers. With 8 of 20 peers late, it drained them until every store was refused.
- **Cause:** Parity was estimated as 1.5 times the documents, whatever the size of the groups. The late peers' load was compared with all free bytes.
- **Fix:** The estimate adds a partial stripe for each group that has a document, at the mean size. The load must fit the two thirds of the upgraded peers' storage that stores may fill.
- **Cost:** `finalize` refuses more often while peers are late.
- **Test:** `TestUpgradeCountsThePartialStripeOfEachGroup`, `TestUpgradeNeedsEnoughUpgradedPeers`.
