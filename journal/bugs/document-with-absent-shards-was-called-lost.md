# A document whose shards were only away was called lost

- **Found by:** Independent testing of histories.
- **Symptom:** Most holders paused, and another lost its disk. `get` and `verify` said that waiting does not help, and every document was read once the holders resumed.
- **Cause:** A read waited only for holders that the group already listed as absent, and took a failed query for a loss.
- **Fix:** The code is `holder_unreachable` while enrolled peers may have enough shards, or the group does not answer. Shards that arrive and decode to wrong bytes still show a loss.
- **Cost:** None.
- **Test:** `TestReadReportsNoLossBeforeTheGroupNoticesAbsentShards`.
