# A running holder does not always stop a restored group

- **Found by:** An independent tester of the fix for foreign copies, on real processes.
- **Symptom:** The restored group answered "not found". Holders on `71a83a0` then wiped 5 only copies after a compaction.
- **Cause:** That release does not tell which copies it has seen recorded. Separately, the period in which a leader believes that evidence is only in memory, so a restart of the witnesses ends it.
- **Fix:** The period is in the witness log, begins again after a restart, and passes to a witness that resumes late. The ledger [records a foreign copy](late-holder-wipes-foreign-copy.md) of an earlier release, so no compaction has it wiped. A refused handoff also stops the group, because every release hands off only copies that it has seen recorded.
- **Cost:** One write of each replica 15 minutes after a common reboot. Restarts prolong the period in which a modified peer can stop the group.
- **Test:** `TestRunningHolderStopsARestoredGroupThatHasRestarted`, `TestHandoffOfAForeignCopyStopsARestoredGroup`, `TestForeignCopyOutlastsTheReplacementOfRestoredWitnesses`.

## Open: a holder of an earlier release, until its next handoff

`TestKnownIssueRunningHolderOfAnEarlierReleaseStopsNoRestoredGroup`.

- **Attempt:** An earlier build stopped the group for every foreign copy, and recovered all 5. [It was withdrawn](restored-leader-wipes-foreign-copy.md).
- **Proof:** `71a83a0` stores any label that a modified depositor sends. Its check of such a copy after a power failure equals its check of a lost store after a restore, and the witnesses have the same disks. The first must not stop the group.

## A holder that asks after the period

It stops no group, but [disputes its objects](../disputes.md). The copy stays, and a recovery adopts it.

- **Attempt:** Without the period, any peer can stop any group for good with one check, and `TestClaimOfAForeignCopyStopsNoGroupThatHasKeptRunning` fails. The simulator keeps that build as a mutation.
- **What it needs:** Restored witnesses know nothing of the lost history, so only a signature could tell its commands from invented ones. A label has no room for one.
