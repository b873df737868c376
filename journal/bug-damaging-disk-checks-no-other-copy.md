# Spares were wiped although the holder knew that its disk damages copies

- **Found by:** An independent tester of the core, with a recorded load under disk faults.
- **Symptom:** A peer with a damaging disk had no receiver. Another peer returned and wiped its spare copies, and 59 documents stayed corrupt.
- **Cause:** Only a read or a handoff found damage, and a group keeps a spare only after the damage is recorded.
- **Fix:** Once its disk counts as damaging, a peer reads each of its copies, whenever none has left for 5 s. It reads as a handoff does: a read from the device alone would stop the handoff of a copy that is intact in the page cache.
- **Attempt that failed:** Reading whole batches without a pause took 196 s of 10 minutes from a disk with slow failures. The pass now shares the pause of the rereads.
- **Cost:** One read of every copy, and another after each restart with uncleared damage.
- **Limit:** A spare whose holder asks before the pass reaches the damage is still wiped. So is one whose recorded copy is damaged after the pass, or is intact only in the page cache.
- **Test:** `TestDamagingDiskWithoutAReceiverReportsItsOtherCopies`. The tester's run was not repeated.
