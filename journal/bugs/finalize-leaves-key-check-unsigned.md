# An old archive accepted a wrong sealing key after its upgrade

- **Found by:** A review of the known issues.
- **Symptom:** In an archive of a build before `c229af4`, a profile with a wrong key stored documents and answered "not found" until somebody ran `renew`.
- **Cause:** Only `renew` signed the key check into the peers' certificates, and no step of an upgrade needs it.
- **Fix:** `upgrade finalize` renews the peers if one lacks the check, and keeps each expiry. A signed key is final, so it signs none beside a name under another key.
- **Cost:** One request to each peer. Without the CA key, or beside such a name, it only warns: a refusal would withhold parity, and stop no wrong key. An order could carry the check without the CA key, but changes what released peers verify.
- **Test:** `TestFinalizeSignsTheKeyCheck`, `TestFinalizeSignsNoKeyBesideTheNamesOfAnother`.
