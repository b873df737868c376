# `is_protected` counted the shards of revoked peers

- **Found by:** Independent testing of parity.
- **Symptom:** After two of 12 peers were revoked, `stat`, `ls` and `import` called 35 to 53 documents protected that one further loss destroyed.
- **Cause:** The rule counted recorded shards, so that a waiting client would not take a repair for a lasting obstacle.
- **Fix:** A claim counts only available shards. A stripe that awaits its repair is pending, and only the number of enrolled peers is an obstacle.
- **Cost:** `unprotected_count` rises during an absence.
- **Test:** `TestProtectionNeedsAvailableShards`.
