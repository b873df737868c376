# An offline `renew FILE` replaced the contacts of a profile

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The profile got the contacts of `admin.toml`, which may all have departed. Run as root, the command also left a file that its owner could not read.
- **Cause:** The contacts were copied whether or not they came from the running archive, and a replaced file belonged to the writing process.
- **Fix:** Only current contacts replace those of a profile. A replacement by root keeps the owner, if that owner also owns the directory.
- **Cost:** None.
- **Test:** `TestOfflineRenewalKeepsTheContactsOfAProfile`, `TestReplacementByRootKeepsTheOwner`.
