# Open: a kept version without a copy keeps a rebooted, empty peer from becoming safe

- **Found by:** An independent tester's fault campaign on real processes, which found no lost write and no wrong answer. Its reduced script failed 5 of 6 runs; the passing run was not examined.
- **Symptom:** After a power failure, `alert --wait` repeats "0 copies and 0 witness replicas remain" and exits with 4 at its timeout, although every group answers and no recovery runs.
  `audit` exits with 0, and `danger --wait` advises `--discard-damaged`. Neither wait names the kept version.
- **Cause:** The surviving witness had missed an overwrite, so the recovery kept the record of a version whose copy was already wiped. The leader answers `MayHoldUnservedCopy` to its former holder, which therefore never releases its unlabelled bytes.
  The [message of a drain](absent-kept-version-blocks-a-drain.md) does not apply, because it needs a peer that reports an empty disk.
- **Tried:** No fix was tried: the product code was already frozen for the release.
- **Remedy:** Discard the version with `recover-group ID --discard COPY`. After `--discard-all`, the peer was safe within 15 s in 5 of 5 runs.
- **Test:** `TestKnownIssueAbsentKeptVersionRetainsTheBytesOfARebootedPeer`, which also checks the remedy.
