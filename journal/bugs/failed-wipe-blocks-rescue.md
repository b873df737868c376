# After a failed wipe the last intact copy could not be rescued

- **Found by:** An independent tester of disks.
- **Symptom:** A former holder on a read-only file system had an intact spare, and every rescue of it failed.
- **Cause:** The flag that stops reads during a wipe was never cleared.
- **Fix:** Reads stop only while a wipe runs. A recovery still lists such a copy as missing, because its key may be gone from the disk.
- **Cost:** None.
- **Test:** `TestCopyIsReadableAfterItsWipeFailed`.
