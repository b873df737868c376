# `alert --wait` exited with 0 beside disks with documents

- **Found by:** An independent tester of the operator's tools, on real processes. The expired peers were a known limit.
- **Symptom:** It skipped revoked holders, peers that had joined beyond a split, and peers whose domain had expired. It also believed an empty disk after a `--clear` from another terminal.
- **Cause:** Its scope was the unretired peers of the local directory, and it never looked at a peer again.
- **Fix:** Success needs a directory, and for a domain the records of every group, that are newer than the last report. A holder of unknown domain is awaited. Revoked and expired peers give exit code 4 once the others are empty, and a cleared alert exit code 1.
- **Cost:** `--domain --wait` exits with 4 while any group is silent, or any expired peer is not revoked.
- **Test:** `TestAlertWaitNamesARevokedHolder`, `TestDomainAlertWaitNeedsEveryGroup`, `TestDomainAlertWaitAndRenewNameExpiredPeers`, `TestAlertWaitFailsIfAnEmptiedPeerIsCleared`.
