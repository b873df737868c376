# A revoked key opened the metadata of a later store in the witness log

- **Found by:** Independent testing of collections.
- **Symptom:** After `rotate-key`, the first store of a running gateway left its metadata, size and MD5 under the old key on the disk of every witness.
- **Cause:** The ledger refused the outdated generation only when it applied the entry, which was then in the log.
- **Fix:** The leader cuts the ciphertext from such an item before it proposes the command. The ledger refuses the item as before, so the client learns the same result, also about its earlier attempts.
- **Cost:** None.
- **Test:** `TestAttributesUnderAnOutdatedKeyStayOutOfTheLog`, `TestLateWriterLeavesNothingUnderAnEarlierKey`
