# `revoke` printed "Revoked" for an administrator that kept its access

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** After `revoke ID --force` with a wrong `--ca-key`, repeating it with the right key succeeded and did nothing.
- **Cause:** An unreadable `--ca-key` was only a warning, and the ordinary revocation that followed made the ID look retired.
- **Fix:** An explicit `--ca-key` must load. An ID of unknown role counts as retired only if the authority revoked it, or it was an absent peer.
- **Cost:** None.
- **Test:** `TestRevokeDoesNotMistakeAnUnlistedAdministratorForRevoked`.
