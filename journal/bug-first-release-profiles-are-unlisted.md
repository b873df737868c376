# `credentials` omits a client that release 0.1.0 invited

- **Found by:** A reading of the code.
- **Symptom:** The administrator has no ID to revoke, unless the profile is at hand.
- **Cause:** That release recorded nothing about the certificates that it issued.
- **Not fixed:** The only other source would be a list of clients on the peers, which a seized disk would reveal. `renew FILE` records such a profile, and its certificate expires otherwise.
- **Cost:** None.
- **Test:** `TestKnownIssueCredentialsOmitsAProfileOfTheFirstRelease`.
