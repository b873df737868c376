# `revoke --absent-for` made a disk with documents count as safe

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** After `revoke --absent-for` of a peer whose documents had been rebuilt, `alert --wait`, `audit` and `recover` no longer knew of the copies on its disk.
- **Cause:** The command removed the directory record of each peer without recorded documents, and a leader ends the count of a revoked peer's former copies once it has no record.
- **Fix:** A peer keeps its record if any group counts a copy of any kind on it, or if a group cannot tell.
- **Cost:** One directory record for each such peer.
- **Test:** `TestRevokeAbsentForKeepsTheRecordOfAFormerHolder`.
