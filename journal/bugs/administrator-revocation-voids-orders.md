# Revoking an administrator undid orders that peers had confirmed

- **Found by:** An independent tester of the operator's tools, on real processes. The case of a split was a known limit.
- **Symptom:** A writer that the second administrator had revoked got its access back.
- **Cause:** The list of upheld orders came from one sample of 32 peers, read up to 6 s before the revocation, while the administrator could still give orders.
- **Fix:** The authority first suspends the administrator, which denies its connections and voids nothing. It then collects orders from every peer, twice. An order needs three confirmations, so if three peers do not answer, the command stops there with exit code 4. `--force` completes it.
- **Rejected:** Guessing a split from a sample and from silent groups. It cannot see three peers that are cut off together.
- **Cost:** Two exchanges with every peer. Where three peers are always away, the administrator is cut off at once, but the revocation needs `--force`. Earlier releases ignore the suspension, so on them a window of one exchange remains.
- **Test:** `TestOrdersThatAnAdministratorGivesDuringItsRevocationStand`, `TestRevokeOfAnAdministratorWaitsForOrdersBeyondASplit`, `TestOnlyTheAuthoritySuspendsAnAdministrator`.
