# The delete of a member on an absent holder was never checked

- **Found by:** Independent testing of parity.
- **Symptom:** Deletes in a night destroyed 4 to 17 of 400 other documents, although only one holder never returned.
- **Cause:** The guard took a missing member for no shard.
- **Fix:** A member counts until it is proven lost. Its delete waits for a fill like any other, and the refusal names the absent holders.
- **Cost:** Such deletes are refused while their stripe cannot be filled.
- **Test:** `TestDeleteOfAnAbsentMemberWaitsAndNamesTheAbsentHolders`.
