# `audit` misses a kept copy that rotates

- **Found by:** A rerun of [another reproduction](bug-kept-lost-store-is-not-found.md) on real processes, with an epoch of 10 s.
- **Symptom:** `audit` exited with 0 beside 5 kept copies.
- **Cause:** It reports only copies that stay on one disk for its recheck period, and kept copies rotate.
- **Still open:** No fix was attempted, for lack of time. The audit of a rebuilt group should list its kept versions, without counting those that the audit of a disk reports.
- **Test:** `TestKnownIssueAuditMissesAKeptCopyThatRotates`.
