# `ls --holder` said that a seized peer had nothing

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** After `rebuild_after` the listing was empty, with exit code 0, although the disk had 83 documents.
- **Cause:** A rebuild changes the record's holder, and the listing did not read the ledger's count of former copies.
- **Fix:** The listing ends with that count and exit code 4. A profile that is restricted to collections cannot read the count, and gets a warning. The names are not listed: a record keeps only its recent holders, and the ledger no list of former copies.
- **Cost:** One status query for each group.
- **Test:** `TestListingOfAFormerHolderCountsWhatItOmits`.
