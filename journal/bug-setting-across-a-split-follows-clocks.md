# A setting can be undone by an earlier one from the other side of a split

- **Found by:** A reading of the code.
- **Symptom:** After the heal, the order of the administrator whose clock was ahead won, although the other was confirmed later.
- **Cause:** Three peers confirmed an order, so both sides could. Neither signer had seen the other's order, and the serials came from their clocks.
- **Fix:** `settings set` reads from and writes to a majority of the 127 unretired peers with the lowest IDs. Without one it still publishes the order, with a serial just above the last setting that it has seen, and exits with 4.
- **Rejected:** Changing nothing without a majority would keep an administrator from pausing rotation in a split. Not counting absent peers gives both sides a majority within minutes.
- **Cost:** Up to 127 exchanges and pushes. Without a majority the command takes one reply timeout, and after the heal its order yields even to an earlier order of the other side.
  An archive whose peers are mostly gone gets exit code 4 until they are revoked.
- **Open:** The set of peers is not itself agreed: a side that revokes the other, or gains enough joiners during the split, becomes a second majority, and the clocks then decide.
  So they do if the minority has a serial from a clock that the majority has not seen, from an earlier release or an interrupted command: a provisional order must exceed it to have any effect. Agreeing on the set needs a consensus group for the directory, which is a new feature.
- **Test:** `TestSettingOfAMinorityNeverReplacesAConfirmedOne`, `TestKnownIssueJoinersLetBothSidesOfASplitConfirmASetting`.
