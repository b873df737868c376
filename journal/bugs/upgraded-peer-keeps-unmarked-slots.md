# An upgraded peer was not safe once it was revoked, or beside a recovery (narrowed)

- **Found by:** An independent tester of the store, on real processes. It was a cost of the [markers](zeroed-label-loses-its-bytes.md).
- **Symptom:** `danger --wait` timed out on a healthy, emptied peer, until its volunteer passed `--discard-damaged`.
- **Cause:** The free slots of an earlier release stayed unmarked for as long as a copy in their page stayed, so each start doubted them again. And no answer of a group could end the doubt of a revoked peer.
- **Fix:** Once a peer has released its unlabelled space, which needs every group, it rewrites those label pages with markers, behind the backup of a wipe.
  A leader tells a revoked peer with `CopyStatuses.ListsNoCopy` that no record names it, after a majority has confirmed that.
- **Regression:** An independent tester showed that a revoked peer then released a spare whose label read as zeros, although the recorded holder was revoked too. An enrolled peer always had.
  No record names a spare, so the leader withholds that answer while any record is damaged or on a revoked peer. An enrolled peer asks the same with `CheckCopies.ChecksSpares`, but only for a marked store: otherwise one lost document would keep every upgraded peer unsafe.
  `TestBytesOfAZeroedLabelStayWhileItsGroupNeedsASpare` covers both.
- **Cost:** Two fsync calls for each 32 label pages, once. One appended field. A revoked peer with unverified slots asks each group that has not said so every 10 s.
- **Open:** A peer whose first start under this release falls into the loss of a group: `TestKnownIssueUnrecoveredRecordRetainsTheBytesOfUnmarkedSlots`.
  A recovery asks no revoked peer, so a rebuilt group never gives that answer. Nor does a leader of an earlier release.
- **Test:** `TestReleasedSlotsOfAnEarlierReleaseAreMarked`, `TestRevokedPeerWithTheFreeSlotsOfAnEarlierReleaseIsSafeAfterItsSalvage`.
