# An intact spare rescued nothing in an archive of the minimum size

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** With 7 peers and 5 witnesses, a corrupt document stayed unreadable beside its intact spare.
- **Cause:** A rescue is a handoff, and the only other peer outside the group had the damaged disk.
- **Fix:** A witness takes a spare that no other peer accepts, and hands it on as any witness does.
- **Cost:** A witness briefly holds a document of its group.
- **Test:** `TestSpareCopyIsRescuedInAnArchiveOfTheMinimumSize`.
