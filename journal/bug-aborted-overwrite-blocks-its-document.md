# An aborted overwrite made a recovery refuse the intact document

- **Found by:** An independent tester of [the refusal of the version before a kept overwrite](bug-version-before-lost-overwrite-is-served.md), on real processes.
- **Symptom:** The receiver of an aborted overwrite returned with its copy during a recovery. The group kept the copy, refused the intact document, and made every listing incomplete. No disk was restored.
- **Cause:** Two survivors without a comparable write in a generation count as two histories. After 4,096 writes in a rebuilt group, that held for each earlier generation, even of two identical survivors.
- **Fix:** Survivors that agree in one generation have inherited the same earlier ones.
- **Cost:** None known.
- **Still open:** The same follows from a survivor that has missed 4,096 writes, and from [survivors without history IDs](bug-unknown-history-keeps-deleted-copies.md). No fix of the former was built. Equal history IDs do not suffice for a wipe, because a leader that resumes from a snapshot of its memory keeps its ID. Keeping the copy without refusing its name needs a second limit beside `UncomparedBelow` in snapshots and merges.
- **Test:** `TestSurvivorsWithACommonWriteShareTheirEarlierGenerations` and `TestKnownIssueOutdatedSurvivorMakesAnAbortedOverwriteBlockItsDocument`.
