# After a recovery, a peer released the bytes of a label that read as zeros

- **Found by:** A reading of the code for kept versions, shown in the simulator. An independent tester of the store showed it for unrecovered records, on real processes.
- **Symptom:** The holder released its unlabelled bytes, or reported safe. When the label read correctly again, the only copy was gone.
- **Cause:** Only a notification made the holder keep those bytes, and it names neither kept versions nor unrecovered records. A holder also forgot a missing copy as soon as a recovery no longer called it current.
- **Rejected:** Naming those copies in notifications. Their holder would report them as missing, and that mark ranks a copy that nobody has read above another unread one.
- **Fix:** A peer with unverified slots sets `CheckCopies.ChecksUnservedCopies`. It keeps its bytes and repeats the query while the group is recovering, or lists a kept version or an unrecovered record on it.
  After it has dropped a missing copy, it asks that group again before it releases anything.
- **Cost:** One query every 10 s for each such group. The free slots of an earlier release look the same, so a healthy upgraded peer is not safe meanwhile: `TestKnownIssueUnrecoveredRecordRetainsTheBytesOfUnmarkedSlots`.
  Its disk and the ledger are the same whether the copy was wiped after a forgotten delete or is misread, so it refuses, and names `--discard-damaged`. A leader of an earlier release ignores the field.
- **Limit:** A copy that no surviving ledger lists needed [a further rule](recovery-misses-a-zeroed-label.md).
- **Test:** `TestBytesOfAKeptVersionWithAZeroedLabelStay`, `TestBytesOfAZeroedLabelStayIfARecoveryLeavesItsRecordUnrecovered`.
