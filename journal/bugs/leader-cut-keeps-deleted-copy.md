# One broken link kept a deleted copy on its holder

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** The link between a holder and the group's leader was cut. The holder served reads, but a deleted document was still on its disk after a minute.
- **Cause:** Only the leader sent the notice. The holder's own check follows after up to 10 minutes.
- **Fix:** Every 10 s the next follower notifies up to 16 holders that are not absent and did not answer the leader (`Recheck.ForwardTo`, appended). The notice only makes the holder ask the group.
  It has no reply, because a follower of an earlier release would answer for its own disk.
- **Cost:** Up to 16 small messages and dials for each group in 10 s. The wipe counts as unconfirmed until the leader reaches the holder.
- **Test:** `TestHolderWithoutALinkToTheLeaderWipesAnOverwrittenCopy`.
