# `revoke` without `--force` gave up the documents of a running peer

- **Found by:** An independent tester of the operator's tools, on real processes. The cases of a group without a majority and of kept copies came from a reading of the code.
- **Symptom:** An absent peer returned, or an invited one started, while one group answered late. It received documents of the other groups, and was revoked with them.
- **Cause:** Only known peers got a drain order. For invitations and `--absent-for`, one sweep of the groups preceded the order, and the invitation's sweep ignored silent groups and kept copies.
- **Fix:** One path for all three: drain every ID, ask the peers that answer for an empty disk, and then every group. After the revocation a last sweep reports a transfer that outran the gossip of the drain order, with exit code 1 and the `salvage` command.
- **Cost:** Two or three more sweeps. The drain order keeps 9 more bytes for each revoked absent peer in every directory. An invitation cannot be revoked without `--force` while a group is silent or recovering.
- **Test:** `TestRevokeOfAnInvitationNeedsEveryGroupAndKeepsItsPeerEmpty`, `TestRevokeAbsentForDrainsBeforeItRevokes`.
