# An unreadable header deleted an otherwise intact witness log

- **Found by:** A reading of the code.
- **Symptom:** With its first sector unreadable in both reads, a log opened without records, and the next checkpoint removed it. A recovery then lacked that survivor.
- **Cause:** The header has the salt of every frame checksum.
- **Fix:** A CRC is linear, so the first intact record reveals the effect of the salt. The replicas are disqualified as after any damage, and keep their ledgers.
- **Cost:** None. A log whose first record is unreadable too is still dropped.
- **Test:** `TestUnreadableFileHeaderLosesNoRecord`.
