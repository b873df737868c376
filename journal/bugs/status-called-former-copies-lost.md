# `status` and `verify` called documents lost whose former copies were on an absent peer

- **Found by:** Independent testing under overload.
- **Symptom:** With 20 peers, one away beyond `rebuild_after` and 8 seized, `status`, `verify`, `export`, `stat` and `audit` reported 219 lost documents, and `status` advised their deletion. `recover` listed them as waiting. When the absent peer returned, 37 were readable.
- **Cause:** Only `recover` considered former holders. The leader's `MayBecomeDecodable` and `AwaitingShardsCount`, on which the other reports rely, considered only shards.
- **Fix:** The rule of `recover` is now `protocol.FormerCopyBound`, and the leader applies it to both fields: an unreadable version is stranded while it precedes a rebuild whose former holder is not retired and has not confirmed its wipe. The next step of `documents_stranded` counts those absent peers.
- **Cost:** The ledger has only the number of former copies, so some stranded documents are in fact lost. They count as lost once that peer has returned or is revoked. A leader of an earlier release still reports them as lost, except to `recover`.
- **Test:** `TestDocumentWithAFormerCopyWaitsForThatPeer`.
