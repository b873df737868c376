# A stop left the documents of small groups on its disk

- **Found by:** A healthy archive of 12 peers, 1,024 groups and 4,500 documents. SIGTERM left 4 of 419 copies, each the only object of its group.
- **Cause:** A stop caps each receiver at three times the fair load, which it estimated from the batch's own group. One object meant a cap of 255, and every peer held about 400.
- **Rejected:** The peers' load reports. In a general shutdown only the last peers answer, so their reports would raise the cap with their load.
- **Fix:** The cap uses the mean over all groups that have answered, and each failed search asks one more at random.
- **Test:** `TestStoppingPeerHandsOffTheCopiesOfSmallGroups`.
