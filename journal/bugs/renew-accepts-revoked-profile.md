# `renew` succeeded for a revoked profile

- **Found by:** Independent testing of the archivist's commands.
- **Symptom:** It printed a new expiry and exited with 0, and every peer refused the profile.
- **Cause:** The issuer did not consult the revocations that the command had just fetched.
- **Fix:** It refuses such a profile and names `invite`. Without arguments it only warns about a revoked `client.toml`.
- **Cost:** None. Offline, it knows no revocations.
- **Test:** `TestKeyRotationRunsBesideClientsAndShutsOutAnEarlierKey`
