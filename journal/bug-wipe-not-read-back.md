# A wipe succeeded although the device had kept the keys

- **Found by:** A reading of the code by an independent tester, confirmed with a device that acknowledges writes and drops them.
- **Symptom:** The peer counted its copies as wiped, so it could report safe with their keys on the disk.
- **Cause:** Only pages with other copies' labels were read back. Those of a whole batch, and erased backups, were not.
- **Fix:** Each is read from the device after the fsync, and a wipe fails unless it is zero. A page that stays unreadable passes: no key can be read from it, and its wipe would otherwise fail for good.
- **Cost:** One device read for each batch.
- **Test:** `TestWipeFailsIfTheDeviceKeepsTheKeys`.
