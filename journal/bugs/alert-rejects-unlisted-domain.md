# `alert --domain` rejected a real domain beside a group without a majority

- **Found by:** An independent tester of [an earlier fix](domain-alert-omits-expired-holder.md), on real processes with shifted clocks.
- **Symptom:** The domain's only peer had been off for 8 days. The command exited with 2 and published nothing, so that holder returned without an alert.
- **Cause:** The name was checked against the groups' holders although a group had not answered.
- **Fix:** In that case the command publishes the order for the domain, and exits with 4.
- **Cost:** A mistyped domain is then not detected.
- **Test:** `TestDomainAlertNamesAnExpiredHolder`.
