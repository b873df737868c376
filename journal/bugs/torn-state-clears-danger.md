# A power failure withdrew a confirmed danger report

- **Found by:** An independent tester of disks.
- **Symptom:** The `state` file read as 32 zero bytes after an interrupted write, and the peer started as active.
- **Cause:** Those bytes passed for the hole format, whose length 0 means active.
- **Fix:** A file of zeros is a hole only if its length is a multiple of 4,096. Any other is unreadable, which a running peer now also takes for danger.
- **Cost:** None.
- **Test:** `TestStateSectorOfZerosIsUnreadable`.
