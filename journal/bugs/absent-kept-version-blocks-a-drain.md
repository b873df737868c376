# A kept version without a copy blocked the drain of an empty peer

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `revoke --drain` waited for its whole timeout, and said that the peer "holds 1 objects" and keeps draining. No command named the cause.
- **Cause:** A recovery had kept the record of an overwritten version. Its copy was wiped long before, so no handoff could move it.
- **Fix:** Once the peer reports an empty disk and no group is recovering, the command refuses at once and names the way out. `salvage` and `status` name it too.
- **Rejected:** Ignoring such records. A copy on a disk that is not mounted looks the same, and may be that of an acknowledged write.
- **Cost:** The operator must discard the version first.
- **Test:** `TestDrainNamesTheKeptVersionThatAnEmptyPeerLacks`.
