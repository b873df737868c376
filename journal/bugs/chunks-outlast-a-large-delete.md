# Chunks of a deleted document stayed on the disks

- **Found by:** Independent testing of large documents.
- **Symptom:** 25 s after the delete of 8,000 chunks, about 2,000 were still on 100 disks, and `status` counted no unconfirmed wipe.
- **Cause:** The ledger lists only the last 4,096 wipes. The holders of the others got only the notice for those that had missed one, at 16 holders in 5 s.
- **Fix:** A replica counts the dropped copies of each holder, and the status includes them. The leader sends 256 first notices in each tick. The count is no replicated state, so the format stays.
- **Cost:** A new leader counts and notifies again what was dropped in the last 15 minutes. A replica that starts from a snapshot knows none of it.
- **Test:** `TestHoldersOfDroppedWipesAreCountedAndNotifiedAtOnce`
