# A wipe succeeded although the device had kept the keys

- **Found by:** A reading of the code by an independent tester, confirmed with a device that acknowledges writes and drops them.
- **Symptom:** The peer counted its copies as wiped, so it could report safe with their keys on the disk.
- **Cause:** Only pages with other copies' labels were read back. Those of a whole batch, and erased backups, were not.
- **Fix:** Each is read from the device after the fsync, and a wipe fails if a label can be read or repaired from it.
- **Cost:** One device read for each batch.
- **Test:** `TestWipeFailsIfTheDeviceKeepsTheKeys`.
- **Found in the first fix** by an independent tester: It required zeros or an I/O error, so one backup page that read as garbage failed every wipe. Such a page has no key, and now passes. A wipe also avoids the pages of a backup that has just failed, which each retry had reused. `TestBackupPageThatStoresGarbageFailsAtMostOneWipe`.
