# After a recovery, a peer released the bytes of a label that read as zeros

- **Found by:** A reading of the code for kept versions, shown in the simulator. An independent tester of the store showed it for unrecovered records, on real processes.
- **Symptom:** The holder released its unlabelled bytes, or reported safe. When the label read correctly again, the only copy was gone.
- **Cause:** Only a notification made the holder keep those bytes, and it names neither kept versions nor unrecovered records. A holder also forgot a missing copy as soon as a recovery no longer called it current.
- **Rejected:** Naming those copies in notifications. Their holder would report them as missing, and that mark ranks a copy that nobody has read above another unread one.
- **Fix:** A peer with unverified slots sets `CheckCopies.ChecksUnservedCopies`. It keeps its bytes and repeats the query while the group is recovering, or lists a kept version or an unrecovered record on it.
  After it has dropped a missing copy, it asks that group again before it releases anything.
- **Cost:** One query every 10 s for each such group. The free slots of an earlier release look the same, so a healthy upgraded peer is not safe meanwhile: `TestKnownIssueUnrecoveredRecordRetainsTheBytesOfUnmarkedSlots`.
  Its disk and the ledger are the same whether the copy was wiped after a forgotten delete or is misread, so it refuses, and names `--discard-damaged`. A leader of an earlier release ignores the field.
- **Limit:** If no surviving ledger lists the copy on that peer, the recovery finishes without it, and the bytes are released: `TestKnownIssueRecoveryWithoutALedgerReleasesTheBytesOfAZeroedLabel`.
  Nothing then distinguishes the holder from any other peer with unmarked slots, and none of those could ever become safe.
  Not tried: counting such peers as unasked, like those with a damaged label. Each peer that is upgraded while the group is down would then block its recovery.
- **Test:** `TestBytesOfAKeptVersionWithAZeroedLabelStay`, `TestBytesOfAZeroedLabelStayIfARecoveryLeavesItsRecordUnrecovered`.
