# `danger --discard-damaged` erased an intact copy after one wrong read

- **Found by:** An independent tester of disks.
- **Symptom:** On a stopped peer, one wrong read made the command erase the only copy, and print SAFE.
- **Cause:** The scan read the contents once, and the command wiped whatever it listed.
- **Fix:** A chunk that fails is read again from the device, in the decoder that all readers share. The command then verifies each damaged copy once more under the lock.
- **Cost:** None for intact copies.
- **Test:** `TestScanReportsNoDamageAfterOneWrongRead`.
