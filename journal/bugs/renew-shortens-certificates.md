# `renew` with a slow clock replaced a valid profile by an expired one

- **Found by:** An independent tester of the operator's tools, with a clock 800 days behind.
- **Symptom:** The peers denied the renewed `admin.toml`. A smaller offset would have shortened every peer's certificate.
- **Cause:** The new expiry came from the local clock alone.
- **Fix:** Without `--lifetime`, a renewal keeps a later expiry.
- **A regression:** Another tester found that the report still had the expiry from the local clock. It now has the earliest of the renewed certificates.
- **Cost:** With `--lifetime`, the local clock still decides.
- **Test:** `TestRenewWithoutALifetimeShortensNoCertificate`.
