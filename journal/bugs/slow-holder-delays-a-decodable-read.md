# A read waits for a slow holder although decoding is faster (open)

- **Found by:** Independent testing of placement.
- **Symptom:** A large document took 19 s beside one holder with 2 Mbit/s, and 0.4 s once that holder was dead.
- **Cause:** A read considers decoding only until its holder's header has arrived.
- **Failed attempt (`9a00d9ce`):** After 3 s below 256 KiB/s, the read closed its body and decoded on trial. That took 3.3 s. But a client cannot tell a slow holder from its own slow link.
  Behind 100 to 200 kbit/s with a deep queue, the eight further streams made 7 of 8 reads of a healthy archive fail, against 2 of 8 before. A refusal is worse than a delay, so it was undone.
- **Untraced:** Without the trial, 2 of 6 reads at 100 kbit/s still reach a `--timeout` of 10 s before their first byte. With `ba9d0474`, none of 6 did.
- **Left to try:** Keep the body open, and probe one shard beside it.
- **Test:** `TestKnownIssueSlowHolderDelaysADecodableRead`.
