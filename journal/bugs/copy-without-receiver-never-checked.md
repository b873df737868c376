# A deleted copy stayed on a holder that found no receiver

- **Found by:** The simulator's seeds with lasting faults.
- **Symptom:** The copy stayed although its holder reached a majority. That took a broken link to the leader, which lost the wipe notice.
- **Cause:** The sweep skips a due batch, because `PrepareHandoff` checks it. Without a receiver none was sent.
- **Fix:** Such a batch is checked every 20 s.
- **Cost:** One request for each such group in that time.
- **Test:** `TestDeletedCopyWithoutAReceiverIsWipedWithoutANotice`.
