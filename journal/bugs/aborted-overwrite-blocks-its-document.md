# An aborted overwrite made a recovery refuse the intact document

- **Found by:** An independent tester of [the refusal of the version before a kept overwrite](version-before-lost-overwrite-is-served.md), on real processes.
- **Symptom:** The receiver of an aborted overwrite returned with its copy during a recovery. The group kept the copy, refused the intact document, and made every listing incomplete. No disk was restored.
- **Cause:** Two survivors without a comparable write in a generation count as two histories. After 4,096 writes in a rebuilt group, that held for each earlier generation, even of two identical survivors.
- **Fix:** Survivors that agree in one generation have inherited the same earlier ones.
- **Cost:** None known.
- **Still open:** The same follows from a survivor that has missed 4,096 writes, and from [survivors without history IDs](unknown-history-keeps-deleted-copies.md).
- **Tried:** A build overlay took two survivors to share a history if their history IDs agree at the last command of the outdated one. That closes the case. But a leader that resumes from a snapshot of its memory keeps its ID, and the overlay wipes the only copy in `TestOutdatedSurvivorKeepsAStoreThatAResumedLeaderHasLost`.
- **No rule on the copy alone is safe:** In one execution the overwrite is aborted. In the other it is acknowledged, its holder stops, and the witnesses are restored to while it was pending, and abort it. All disks are the same. Serving the earlier version is wrong in the second, whether the copy is wiped or kept. A recovery without the outdated survivor [has that fault](restore-during-a-handoff-wipes-its-copy.md).
- **Test:** `TestSurvivorsWithACommonWriteShareTheirEarlierGenerations` and `TestKnownIssueOutdatedSurvivorMakesAnAbortedOverwriteBlockItsDocument`.
