# A crash in a partial wipe leaked the bytes of its batch

- **Found by:** An independent tester of the core, with a kill at the wipe's first fsync.
- **Symptom:** The bytes stayed without keys. The running peer was safe, and the same disk was not once it had stopped.
- **Cause:** A label that overlapped only its own backup counted as overlapped, and the bytes of such labels are never freed.
- **Fix:** A backup does not count as an overlap of its first slot.
- **Cost:** None.
- **Test:** `TestWipeFreesTheBytesOfCopiesThatHaveABackup`.
