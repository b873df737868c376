# A peer in danger spent its disk's time on known bad sectors

- **Found by:** An independent tester of the core, with a block device that took 7 s to fail each read of three sectors.
- **Symptom:** 1,197 intact copies needed 350 s or more to leave, instead of 111 s.
- **Cause:** The holder read all damaged copies and labels again after at most 4 s, however long that took, and also for each new suspicion.
- **Fix:** While it has intact copies, it pauses for nine times the duration of those reads, and at most 10 minutes. A new suspicion is still checked at once, but alone.
- **Cost:** After slow failures, a copy that has become readable again is noticed later, unless the intact ones have left.
- **Test:** `TestRereadsOfASlowBadSectorLeaveTheDiskToIntactCopies`.
