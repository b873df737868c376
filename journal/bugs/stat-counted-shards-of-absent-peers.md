# `stat` and `import` counted the shards of absent peers

- **Found by:** Independent testing of the clients' fixes.
- **Symptom:** With 10 of 14 peers killed, an administrator's `ls` called a document unprotected. For another minute `stat` called it protected, `import` exited with 0, and `rclone move` deleted the original.
- **Cause:** Only an administrator's listing and status excluded the peers that the directory lists as absent. Every other reply used the ledger's marks, which are paced in a mass failure.
- **Fix:** The leader excludes absent and retired holders from each record, listing and wait.
- **Cost:** A listing measures each protected document's stripe twice.
- **Test:** `TestNoReplyCountsTheShardsOfAbsentPeers`.
