# `doctor --clear-damage` as root left a file that counted as damage

- **Found by:** An independent tester of the operator's tools, as a lead.
- **Symptom:** The peer's user could not read the new damage record, and an unreadable one counts as damage.
- **Cause:** Root kept the owner only of a file that it replaced. A new state file had the same fault.
- **Fix:** Both files get the owner of the data directory.
- **Cost:** None.
- **Test:** `TestFilesThatRootCreatesBelongToTheOwnerOfTheDirectory`.
