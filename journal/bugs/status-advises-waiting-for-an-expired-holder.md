# `status` advised waiting for a holder whose certificate had expired

- **Found by:** An independent tester of the operator's tools, as a lead.
- **Symptom:** The documents of a running peer were stranded, and the next step was to wait or switch it on.
- **Cause:** The survey discarded the cause of a failed handshake.
- **Fix:** If such a holder presents an expired certificate, the next step is `renew`. An outbound-only peer cannot be dialled, so the general advice now names `doctor`.
- **Cost:** None.
- **Test:** `TestStatusNamesTheExpiredCertificateOfAHolder`.
