# A running dashboard kept warning of a certificate that was renewed

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After `renew`, the page and its metrics reported `profile_expiring` until a restart.
- **Cause:** The session loaded the renewed certificate, but the verdict read the profile of the start.
- **Fix:** The verdict asks the session.
- **Cost:** None.
- **Test:** `TestVerdictFollowsTheRenewedCertificateOfASession`.
