# A start on a read-only file system retired intact replicas

- **Found by:** An independent tester of disks, on real processes.
- **Symptom:** Two of three witnesses started read-only. After the remount their group refused everything until a recovery.
- **Cause:** The log reported records that it could not sync as lost ones. The checkpoint that made them durable also recorded the disqualification.
- **Fix:** Such a log only needs a rewrite. Its replicas are stalled until that succeeds, and then vote.
- **Cost:** None.
- **Test:** `TestRecordsThatCannotBeSyncedAreNotMarkedAsLost`, `TestWitnessesThatStartedReadOnlyVoteOnceTheirDisksAreWritable`.
