# A key backup succeeded and could not be restored

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** `--out -` wrote a file named `-`. A passphrase file in Windows-1252 gave a backup that the typed passphrase did not open.
- **Cause:** Neither input was checked, and the output was never read.
- **Fix:** Both are refused, and the command opens its output as a restore does. A restore still accepts any bytes, so such an earlier backup opens with its passphrase file.
- **Cost:** One more scrypt, about a second.
- **Test:** `TestKeyBackupRefusesWhatCannotBeRestored`.
