# One wrong read during a wipe erased the keys of other documents

- **Found by:** An independent tester of disks, with a block device that returned wrong data once.
- **Symptom:** After a restart and one wrong read of a label sector, `rm` of one document left the 31 others in that sector without a key. An unreadable sector made the wipe fail for good.
- **Cause:** The wipe wrote 128 bytes. The kernel completed the page by a read and wrote it back, and the backup came from the same read.
- **Fix:** Label pages are written only whole, and are encoded from memory (`blobstore/label_pages.go`). Only slots that are set aside come from the device, from two reads that agree. A rewritten shared page is read back. If that fails, its backup becomes a second slot of each copy instead of being erased.
- **Cost:** A partial wipe scans the copies in memory once, and reads the backup and the page back.
- **Test:** `TestWrongReadDuringAWipeErasesNoOtherLabel`, `TestWipeWhoseWriteDamagesASharedPageLosesNoOtherCopy`. `TestWipeReplacesAnUnreadableLabelSector` guards the new device read; it cannot fail on the old code, whose read was the kernel's.
