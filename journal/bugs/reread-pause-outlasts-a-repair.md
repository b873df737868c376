# The pause of the rereads outlasted the disk's fault (narrowed)

- **Found by:** A reading of the code, shown in the simulator.
- **Symptom:** After one reread that took 70 s to fail, a repaired copy stayed marked and out of rotation for 10 minutes, although clients read it. That misses P5.
- **Cause:** Rereads pause for 9 times their duration while the peer has intact copies. A damaging disk hands those off, so this takes a missing receiver, or cleared damage.
- **Fix:** A successful read of such a copy ends the pause, and so does `doctor --clear-damage`.
- **Open:** Without either, only a read can show the repair. One that takes 70 s to fail, repeated within each 60 s of P5, would occupy the disk of the intact copies entirely.
  `TestKnownIssueUnreadCopyStaysMarkedDuringThePauseOfTheRereads`.
- **Attempt:** A limit of 40 s instead of 10 minutes passes that case. One bad sector of 7 s then took 91 s of 10 minutes, and `TestRereadsOfASlowBadSectorLeaveTheDiskToIntactCopies` permits 70.
- **Test:** `TestPauseOfTheRereadsEndsOnEvidenceOfARepair`.
