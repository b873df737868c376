# An administrator that was restored offline stayed unknown to the others

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** It gave orders, but `credentials` on other machines had no ID to revoke.
- **Cause:** Only `invite`, `renew` and `keys restore` published the local register.
- **Fix:** Every successful administrator's command publishes what is missing.
- **Cost:** Up to 2 s for a command while something is unpublished.
- **Test:** `TestAdministratorThatWasRestoredOfflineBecomesListed`.
