# Filled slots made a harmless receiver look fatal

- **Found by:** Independent testing of parity.
- **Symptom:** With five of seven holders killed, 32 to 75 of 400 documents missed P5, although the other holder's loss would have left ten shards.
- **Cause:** The check of a handoff counted a member and the row of its slot as one spare shard, in case either ended before the prepare.
- **Fix:** The lowest level counts every remaining shard. The leader checks again once the prepare is applied, and aborts a handoff that has become fatal. It does the same while it has not applied the entries of earlier terms.
- **Cost:** A second check for those handoffs only.
- **Test:** `TestFilledSlotCountsTwiceForTheLastReceiver`. No test forces the leader's abort.
