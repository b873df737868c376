# `credentials` omits a client that release 0.1.0 invited

- **Found by:** A reading of the code.
- **Symptom:** The administrator has no ID to revoke, unless the profile is at hand.
- **Cause:** That release recorded nothing about the certificates that it issued.
- **No fix exists:** At `ebe09b5`, `InviteClient` draws a random ID, and writes only the new profile. Take two archives, in one of which it ran and its file was handed over. Until that profile connects,
  every file of the administrator and of the peers is the same in both, so no command can list it in one and not in the other.
- **Rejected:** Peers could record the clients that connect. That misses an unused profile, and a seized disk would reveal the readers. Revoking every unlisted certificate at once is a new kind of order, which earlier releases would ignore.
- **Mitigation:** `credentials` says on stderr that its list may be incomplete, and why. It does so always, because issuing needs no peer: in any archive, another machine with the CA key may have an unpublished credential.
- **Way out:** `renew FILE` records such a profile, and its certificate expires otherwise.
- **Cost:** None.
- **Test:** `TestKnownIssueCredentialsOmitsAProfileOfTheFirstRelease`.
