# A power failure in a wipe on a full file system lost up to 31 other documents

- **Found by:** A reading of the code.
- **Symptom:** On a full ext4, `rm` of one document rewrote the sector with the labels of its batch. A power failure that destroyed the sector took the other keys with it: 29 of 29 on real processes, and none after the fix.
- **Cause:** The backup of those labels needs a block, and the wipe went on without it after `ENOSPC`.
- **Fix:** No shared page is written without a durable backup. The store keeps a ballast file, and a wipe that gets `ENOSPC` truncates it by 32 KiB and tries again. It then rewrites one page at a time, so one backup page suffices for a wipe of any size.
- **Rejected:** Reserved pages inside the label file. After a restart they must stay set aside like any page without a label, and with copy-on-write they give no space.
- **Cost:** Up to 256 KiB of the quota, written without an fsync whenever an empty store gets a copy. Without ballast the wipe [waits](key-stays-on-full-copy-on-write.md), now on every kind of file system.
- **Test:** `TestPowerFailureInAWipeOnAFullFileSystemLosesNoOtherLabel`. `TestWipeOnAFullFileSystemMayExposeMoreLabelsThanTheBallastHolds` guards against a fix that only refuses.
