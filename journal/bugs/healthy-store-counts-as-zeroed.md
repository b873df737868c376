# A healthy store counted its labels as zeroed, after a move or a power failure

- **Found by:** An independent tester of the core, on real processes and a block device with btrfs.
- **Symptom:** An emptied peer never became safe while any document of the archive was lost.
- **Cause:** A plain `tar` filled the holes of the label file with zeros. And btrfs kept the synced bytes of a first transfer but not the size of the label file, which then counted as lost.
- **Fix:** A matching [checksum](stale-label-page-loses-its-bytes.md) shows that slots of zeros are free, unless the label file is newer: an earlier release does not update the checksum.
  A batch that creates the first label page syncs its markers, and the label file shrinks after the object file.
- **Cost:** One more fsync for such a batch, as for each that arrives at an empty peer.
- **Limit:** A move that loses the modification times can still need `doctor --clear-damage`. So can one of a killed peer, if it then starts under another boot ID.
- **Test:** `TestFilledHolesOfACopiedStoreAreNoZeroedLabels`, `TestPowerFailureInTheFirstTransferLeavesNoUnverifiedSlot`.
