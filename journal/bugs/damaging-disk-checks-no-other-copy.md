# Spares were wiped although the holder knew that its disk damages copies

- **Found by:** An independent tester of the core, with a recorded load under disk faults.
- **Symptom:** A peer with a damaging disk had no receiver. Another peer returned and wiped its spare copies, and 59 documents stayed corrupt.
- **Cause:** Only a read or a handoff found damage, and a group keeps a spare only after the damage is recorded.
- **Attempt:** `3a995bd` made such a peer read each of its copies, whenever none had left for 5 s. Without a pause that took 196 s of 10 minutes from a disk with slow failures, so the pass shared the pause of the rereads.
- **Why it was withdrawn:** Another tester let the whole disk fail for 20 s. The pass then had 73 of 100 intact documents reported as lost, with the advice to delete them, and only a handoff removes that mark.
  It was also too slow: each find reread all known damage, so it recorded 56 of 334 damaged copies in 200 s.
- **Fix:** Only a copy that has a spare needs the read. If the recorded holder announces a damaging, hung or unwritable disk, the leader answers *unknown* for the spare, and asks that holder to read its copy. An intact one makes the spare obsolete, and a damaged one is marked, which starts the rescue. A mark can now be [withdrawn](holder-cannot-withdraw-a-damage-mark.md).
- **Cost:** Such a wipe takes one read and about 3 s longer. It waits while that holder is unreachable, because the spare may be the last copy: `TestKnownIssueSpareWaitsForAnAbsentHolderWithADamagingDisk`.
- **Limit:** The leader must have heard of the fault, and a peer that also cannot dial announces that instead. A holder of an earlier release confirms without a read.
- **Test:** `TestSpareOfAnUnreadCopyOnADamagingDiskIsRescued`, `TestSpareIsWipedOnceADamagingDiskHasReadTheRecordedCopy`.
