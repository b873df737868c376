# A salvaged peer was not safe beside leaders of an earlier release (open)

- **Found by:** An independent tester of the operator's tools, in a mixed fleet.
- **Symptom:** After a successful `salvage`, `danger --wait` exited with 4 for bytes without a label.
- **Cause:** Without a [checksum](stale-label-page-loses-its-bytes.md), the peer needs each group to confirm that no record names it.
- **Why it stays:** An earlier leader tells a revoked peer only the status of copies that it names, and a misread label hides that name. Its replies are the same whether or not it records such a copy, so a rule that released these bytes would also erase that copy.
- **Test:** `TestKnownIssueEarlierLeaderReleasesNoUnlabelledBytesOfARevokedPeer`.
