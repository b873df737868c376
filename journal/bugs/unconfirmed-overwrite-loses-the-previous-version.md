# An unconfirmed overwrite loses the previous version

- **Found by:** a run with 12,000 peers, which lost one fresh overwrite, and a review of the write path.
- **Symptom:** the holder of a new version was lost before its parity existed. The write failed, and the protected version before it was gone too. A depositor, or anyone under a hold, could never store that name again.
- **Cause:** the commit made the version visible with one copy, and ended its predecessor. The client's wait for parity came after that.
- **Fix:** [the staged commit](../staged-commit.md). The store stays pending until a stripe protects it, and the ledger refuses an earlier commit.
- **Cost:** one more log entry for each store, and one derivation for each write of a hot name. The figures are in that file.
- **Test:** `TestRefusedOverwriteLeavesThePreviousVersionProtected`, `TestOverwriteOutlastsTheLossOfItsReceiverBesideThePreviousVersion` and `TestImportThatCannotBeRepeatedOutlastsTheLossOfItsReceiver` on real processes, and `TestCommitRefusesAVersionThatOnePeerCouldTakeAlong` in the ledger.
