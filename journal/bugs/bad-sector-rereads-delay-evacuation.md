# A peer in danger spent its disk's time on known bad sectors (narrowed)

- **Found by:** An independent tester of the core, with a block device that took 7 s to fail each read of three sectors.
- **Symptom:** 1,197 intact copies needed 350 s or more to leave, instead of 111 s.
- **Cause:** The holder read all damaged copies and labels again after at most 4 s, however long that took, and also for each new suspicion.
- **Fix:** While it has intact copies, it pauses for nine times the duration of those reads, and at most 10 minutes. A new suspicion is still checked at once, but alone.
- **Cost:** After slow failures, a copy that has become readable again is noticed later, unless the intact ones have left.
- **Result:** That alone gave 323 s, because finding the damage took 31 failed reads. A reader now repeats no read-ahead that has failed, and does none in its second attempt, which gives 24 reads and 267 s.
- **Attempts that were dropped**, with one run each, against a limit of 207 s:
  - Bypassing the page cache after an I/O error gave 20 reads and 232 s. It loses a copy that is intact only in the cache (`TestCopyThatIsIntactOnlyInThePageCacheIsReadableAfterAnIOError`).
  - Not repeating a read that took a second to fail gave 14 reads and 203 s. It answers `corrupt` for an intact copy after one transient error (`TestOneSlowReadFailureDoesNotFailAnIntactCopy`).
  - Both, and the second only after a copy has failed twice, gave 14 reads and 187 s, with the loss of the first.
- **Open:** Each client's read and each handoff meets a sector by itself, and the kernel repeats buffered reads. Remembering a failure in the store would refuse reads after a transient error, and was not tried. `TestKnownIssueEachReaderRepeatsABadSector` shows it.
- **Test:** `TestRereadsOfASlowBadSectorLeaveTheDiskToIntactCopies`, `TestBadSectorIsReadTwiceAndFailsOnlyItsOwnCopy`.
