# `credentials` showed the expiry of a renewal that had failed

- **Found by:** A reading of the code.
- **Symptom:** `renew PATH` failed on the directory of a running peer, yet `credentials` listed the later expiry for good. By reading, so it did for an unwritable or damaged profile.
- **Cause:** The register recorded the certificate before it was saved.
- **Fix:** It records it afterwards.
- **Cost:** After a crash between the two, `credentials` shows the earlier expiry until the command is repeated.
- **Test:** `TestFailedRenewalRecordsNoLaterExpiry`.
