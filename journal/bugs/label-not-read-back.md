# The sender wiped although the receiver had not read its key back

- **Found by:** An independent tester of disks; the sampling was known from a reading of the code.
- **Symptom:** One bad write of a label sector lost the document at the next restart. On a busy or slow disk, bad writes of the bytes passed too.
- **Cause:** Only the object file was read back, and only within a budget of time.
- **Fix:** Every batch and every label page is read back before the commit. The budget and its two tests are deleted.
- **Cost:** One more direct read for each batch. A saturated disk now reads every byte that it writes. With 100 peers on one disk, such reads once halved its writes (fewer-mechanisms.md).
- **Test:** `TestBatchFailsIfTheDeviceStoresWrongLabels`, `TestBatchFailsOnlyIfTheDeviceKeepsReturningWrongBytes`.
- **Measured:** Together with all other fixes, 68,000 handoffs a second on one machine cost about 5% more CPU, which is within the range of the runs. The peak fell from 250,000 to 213,000, and the bulk load of a million objects from 76,000 to 40,000 a second. docs/performance.md has the method.
