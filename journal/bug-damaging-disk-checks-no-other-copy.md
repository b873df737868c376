# Spares were wiped although the holder knew that its disk damages copies (open)

- **Found by:** An independent tester of the core, with a recorded load under disk faults.
- **Symptom:** A peer with a damaging disk had no receiver. Another peer returned and wiped its spare copies, and 59 documents stayed corrupt.
- **Cause:** Only a read or a handoff found damage, and a group keeps a spare only after the damage is recorded.
- **Attempt:** `3a995bd` made such a peer read each of its copies, whenever none had left for 5 s. Without a pause that took 196 s of 10 minutes from a disk with slow failures, so the pass shared the pause of the rereads.
- **Why it was withdrawn:** Another tester let the whole disk fail for 20 s. The pass then had 73 of 100 intact documents reported as lost, with the advice to delete them, and only a handoff removes that mark.
  It was also too slow: each find reread all known damage, so it recorded 56 of 334 damaged copies in 200 s.
- **Not built:** A way for a holder to withdraw a mark after a verified read, which any such pass needs.
- **Test:** `TestKnownIssueSpareOfAnUnreadCopyOnADamagingDiskIsWiped`.
