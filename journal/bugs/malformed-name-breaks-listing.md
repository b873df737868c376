# A depositor's malformed name broke listings

- **Found by:** A review of the code.
- **Symptom:** A modified client could store a sealed name that does not open, below any prefix. Each listing of that prefix then failed, and a hold kept the record.
- **Cause:** A name that does not open failed the listing, since the profile might have the wrong key.
- **Fix:** No read of a collection reaches such a record, so a listing omits it with a warning. So it does with a directory whose parent has matched, which proves the key.
- **Cost:** A malformed name of a bucket's object, or malformed attributes under a valid name, still fail a listing.
- **Test:** `TestMalformedNameOfACollectionFailsNoListing`
