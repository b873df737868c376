# `renew` exited with 0 without renewing a long-absent holder

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The holder had been off for 8 days.
- **Cause:** The command skipped peers whose address has expired.
- **Fix:** They are failures, whose cause says so.
- **Cost:** `renew` exits with 4 until such peers return or are revoked.
- **Test:** `TestDomainAlertWaitAndRenewNameExpiredPeers`.
