# Damage to the temporary file was acknowledged

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** It replaced the good version.
- **Cause:** The digest was computed from the file.
- **Fix:** The file is checked against a CRC of the written bytes.
- **Cost:** One CRC for each pass.
- **Test:** `TestDamagedSpoolGetsNoDigest`.
