# A running holder does not always stop a restored group

- **Found by:** An independent tester of the fix for foreign copies, on real processes.
- **Symptom:** The restored group answered "not found". Holders on `71a83a0` then wiped 5 only copies after a compaction.
- **Cause:** That release does not tell which copies it has seen recorded. Separately, the period in which a leader believes that evidence is only in memory, so a restart of the witnesses ends it.
- **Attempt:** An earlier build stopped the group for every foreign copy, and recovered all 5. [It was withdrawn](bug-restored-leader-wipes-foreign-copy.md), because `71a83a0` stores any label that a modified client sends. The first case is a regression of that withdrawal. A durable period was not built.
- **Still open:** `TestKnownIssueRunningHolderOfAnEarlierReleaseStopsNoRestoredGroup`, `TestKnownIssueRunningHolderStopsNoRestoredGroupThatHasRestarted`.
