# Writes after a recovery destroyed the documents that waited for sleeping peers

- **Found by:** Independent testing of the administrator's commands.
- **Symptom:** After `recover --seized`, deletes and `rotate-key` destroyed up to half of the waiting documents, with no further fault.
- **Cause:** A shard that the recovery had not found counted as lost, so its stripe seemed beyond saving and delayed no write.
- **Fix:** A shard remains while the recovery awaits its holder.
- **Cost:** Those writes are refused until the peers return or are revoked.
- **Test:** `TestRecoveryCountsTheShardsOfAwaitedPeers`.
