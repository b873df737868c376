# `revoke` called an administrator "cut off" that kept its access

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** It happened during an upgrade, with three peers away. `credentials` showed it as revoked.
- **Cause:** Earlier releases confirm a suspension and ignore it.
- **Fix:** The command asks each peer, and says that the administrator keeps its access until `--force`. `credentials` shows only revocations. The access itself remains without `--force`.
- **Cost:** One status request for each peer before that refusal.
- **Test:** `TestRevokeOfAnAdministratorWaitsForOrdersBeyondASplit` covers `credentials`. No test covers the message beside an earlier release.
