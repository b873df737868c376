# A peer "had left" with documents on its disk

- **Found by:** An independent tester of disks, with a frozen file system.
- **Symptom:** `danger --clear` overwrote `left`. The peer accepted documents for 2 s, and then exited with 0.
- **Cause:** The command and the peer each read the state and wrote it later, without a lock.
- **Fix:** `UpdateState` does both under a lock on the directory, and never replaces `left`. The process ignores any state after `left`, which covers platforms without that lock.
- **Cost:** None.
- **Test:** `TestStateChangesDoNotInterleave`.
