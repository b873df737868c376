# `audit` missed a kept copy that rotated

- **Found by:** A rerun of [another reproduction](kept-lost-store-is-not-found.md) on real processes, with an epoch of 10 s.
- **Symptom:** `audit` exited with 0 beside 5 kept copies.
- **Cause:** It reports only copies that stay on one disk for its recheck period, and kept copies rotate.
- **Fix:** The audit also lists each group's kept copies, and reports those that no disk has accounted for.
- **Cost:** One listing for each such group. Two shards can count the same copy.
- **Test:** `TestAuditReportsAKeptCopyThatRotates`.
