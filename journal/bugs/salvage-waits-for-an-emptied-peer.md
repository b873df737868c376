# `salvage` waited for an emptied peer that was switched off

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The volunteer stopped the peer at `SAFE`. Every document had moved, but `salvage`, or its repetition, waited for its whole timeout and said that the peer still had copies. The revoked key kept its access to the receiver.
- **Cause:** Only a report of the peer under the newest order ended the wait.
- **Fix:** After 10 s without progress the command asks every group. It ends if all answer, no record names the peer, no document is lost and no group was rebuilt. It then says that it has not checked the disk.
- **Cost:** One more sweep of the groups for each such pause. Beside a lost document or a rebuilt group the peer must still run, because only its disk shows whether it has a spare or an unrecorded copy.
- **Test:** `TestSalvageEndsAfterTheEmptiedPeerHasStopped`.
