# `danger --discard-damaged` on a stopped peer cleared the disk's fault

- **Found by:** An independent tester of disks.
- **Symptom:** The peer accepted documents again without `doctor --clear-damage`.
- **Cause:** Damaged labels count only while they are on the disk, and only a running peer saved a fault when it erased them.
- **Fix:** The command saves the fault before it erases, by the same rule as the holder.
- **Cost:** None.
- **Test:** `TestDiscardOnAStoppedPeerKeepsTheDiskMarkedAsDamaging`.
