# A setting can be undone by an earlier one from the other side of a split

- **Found by:** A reading of the code.
- **Symptom:** After the heal, the order of the administrator whose clock was ahead won, although the other was confirmed later.
- **Cause:** Three peers confirmed an order, so both sides could. Neither signer had seen the other's order, and the serials came from their clocks.
- **Fix:** `settings set` reads from and writes to a majority of the 127 unretired peers with the lowest IDs. Without one it still publishes the order, with a serial just above the last setting that it has seen, and exits with 4.
- **Rejected:** Changing nothing without a majority would keep an administrator from pausing rotation in a split. Not counting absent peers gives both sides a majority within minutes.
- **Cost:** Up to 127 exchanges and pushes. Without a majority the command takes one reply timeout, and after the heal its order yields even to an earlier order of the other side.
  An archive whose peers are mostly gone gets exit code 4 until they are revoked.
- **Second fix:** That set of peers is not itself agreed, so a side that gained enough joiners became a second majority. The command now also needs most of the unretired voters of group 0, which change only by consensus.
  It asks again if their answers reveal other voters. The group needs no leader. If most of them are on the smaller side, as five are in 32% of random 60/40 splits, both sides get only provisional settings.
- **Third fix:** A command that a split interrupted could leave its order, with a serial from a fast clock, only on the minority. It then outranked the majority's next setting.
  Both majorities now first save an order with the same serial that changes no setting, which earlier releases accept too. That costs one more order and round of pushes.
- **Open:** A side that revokes the other becomes a second majority, and the clocks then decide.
  So they do if the minority has a serial from the clock of an earlier release's command: a provisional order must exceed it to have any effect. Peers of an earlier release rank orders only by serial, so another ranking would split the settings of a mixed fleet.
- **Why no rule orders the two majorities:** The revoked side cannot learn of its revocation during the split, so it confirms settings as in any split. The revoking side cannot tell the split from a permanent loss,
  after which it must confirm settings again, or else never could. Take two runs in which each side confirms one setting, in opposite order, with clocks that are offset to show the same readings.
  Every machine sees the same in both, so the same setting wins, and in one run it is the earlier.
- **Test:** `TestSettingOfAMinorityNeverReplacesAConfirmedOne`, `TestJoinersLetOnlyOneSideOfASplitConfirmASetting`, `TestInterruptedSettingNeverReplacesALaterConfirmedOne`, `TestKnownIssueEarlierReleaseOrdersASettingByItsClock`.
