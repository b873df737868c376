# A document whose shards were only away was called lost

- **Found by:** Independent testing of histories.
- **Symptom:** Most holders paused, and another lost its disk. `status` and `audit` counted losses, `get` and `verify` said that waiting does not help, and every document was read once the holders resumed.
- **Cause:** A read waited only for holders that the group already listed as absent, and took a failed query for a loss. The counts knew only whether a document decodes now.
- **Fix:** The code is `holder_unreachable` while enrolled peers may have enough shards, or the group does not answer. Shards that arrive and decode to wrong bytes still show a loss.
  `status` and `audit` count such a document as stranded. `audit` still reports a missing or corrupt copy.
- **Cost:** While a copy is damaged or on a retired holder, a group's status reads its records once more, and `audit` makes one request for each such document.
- **Test:** `TestReadReportsNoLossBeforeTheGroupNoticesAbsentShards`, `TestStatusAndAuditCallADocumentLostOnlyOnceItsShardsAreRevoked`.
