# Restored witnesses had only copies wiped

- **Found by:** An independent tester of recoveries, once, after a power failure 3 s after a witness replacement and a restore. It recurred in 2 of 6 runs. The restore of every witness was a stated limit with the same cause.
- **Symptom:** A holder wiped the only copy of an acknowledged store, before any recovery.
- **Cause:** An election of the restored witnesses took the position of the store. The ledger calls each unrecorded copy below its position obsolete.
- **Fix:** A copy exists only after its transfer's entry has committed, so the leader looks that entry up. If its confirmed log is shorter, or the entry does not prepare that object, the copy is foreign and its status is *unknown*. That alone would last only until the log is compacted, and would leave the wrong answers. So if the holder has seen that copy recorded, a leader that has just resumed untrusted in a leaderless group also disqualifies every member, durably. One holder thus protects all, and `recover-group --accept-lost-writes` adopts the copies.
- **Result:** The tester's script passed 15 of 15 runs.
- **Forgery:** This evidence [was rejected before](restored-witnesses-answer.md), because anybody could forge it. A client cannot make a holder see its copy recorded. A peer can stop a group only for 15 minutes after a common reboot, as it can with a watermark at a monitor. A reused `Attempt` of a restored sender could have made an honest foreign copy, so the ledger refuses one with other objects.
- **Withdrawn:** At first every foreign copy stopped the group, which also protected holders that had restarted. But `71a83a0` stores any label that a modified client sends, and no label shows which release wrote it. A depositor could have stopped a group at its next power failure, and had its copy adopted.
- **A gap:** An independent tester restarted or replaced the restored witnesses, so the group continued, and its next compaction wiped the copies. A holder now logs the verdict, and repeats it until it restarts (`TestForeignCopyOutlastsTheReplacementOfRestoredWitnesses`). A label has no room to make it durable.
- **Rejected:** A mark on the holder once it has seen *unknown*: it may first ask after the position is reused. A bound at the last store: it covers no handoff, and rotation makes most copies the result of one.
- **Cost:** The leader decodes one retained entry for each batch that it calls obsolete; not measured. A copy that a modified peer has streamed under another transfer's ID stays until that entry is compacted and its holder has restarted, and delays its receiver's evacuation.
- **Still open:** The group answers until such a holder asks, and for good if only deletes were lost (`TestKnownIssueRestoreOfEveryWitnessUndoesWrites`). After later stores, a recovery cannot tell a lost version from a deleted one, and only keeps it. [A transfer that is pending in the backup](restore-during-a-handoff-wipes-its-copy.md) and [a compacted entry](late-holder-wipes-foreign-copy.md) have their own entries.
- **Test:** `TestCopyThatRestoredWitnessesHaveNotPreparedStopsTheirGroup`, `TestCopyThatRestoredWitnessesHaveNotPreparedStaysOnARestartedHolder`, `TestCopyThatWasNeverRecordedStopsNoGroupAfterAPowerFailure`, `TestClaimOfAForeignCopyStopsNoGroupThatHasKeptRunning`, `TestReusedAttemptPreparesNoOtherObject`.
