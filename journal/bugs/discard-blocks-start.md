# `danger --discard-damaged` kept the peer from starting

- **Found by:** An independent tester of disks.
- **Symptom:** The command told the volunteer to start the peer, and each start found the directory locked.
- **Cause:** It held the lock while it read every byte, five times a second.
- **Fix:** It scans without the lock, and takes that only to erase damage.
- **Cost:** None.
- **Test:** `TestDiscardDoesNotLockAnIntactStoppedDisk`.
