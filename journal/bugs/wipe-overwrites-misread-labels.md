# A wipe made the misread labels beside it permanent

- **Found by:** A reading of the code, and shown with a block device that returned zeros for 512 bytes of a label page.
- **Symptom:** An evacuating peer handed off 16 of a batch's 20 documents. When the device read correctly again, the keys of the other 4 were gone.
- **Cause:** A wipe rewrote the whole 4 KiB page. It took the slots that belong to no known copy from a read.
- **Fix:** A wipe skips each 512-byte sector that is entirely set aside and has an unverified slot. It writes the other sectors by direct I/O, because the kernel would complete a buffered write from the same wrong read, and reads only those back.
- **Cost:** A few more writes for such a page. Pages with the free slots of an earlier release count until their space is released.
- **Limit:** No write is smaller than a logical sector. A label that is misread in the sector of a wiped copy is still overwritten, and so is any in its page if 512-byte direct I/O is unavailable: `TestKnownIssueWipeOverwritesAMisreadLabelInItsOwnSector`.
  Postponing such a wipe was built, with the deallocation that a full disk gets. A persistent misread looks like permanent damage, so one damaged label then kept its neighbours' keys on the disk for good, and the bytes of those below 4 KiB.
  `TestDamagedSlotAndItsBytesAreSetAside` failed. That trades a loss under a rare fault for duplicates under the commonest one, so it was dropped.
- **Test:** `TestWipeOverwritesNoMisreadSectorOfItsPage`.
