# `recover` called documents lost whose former copies were on an absent peer

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** It listed 219 lost documents and no waiting one. When the absent peer returned, 75 of them were readable. The guide tells the operator to delete lost documents.
- **Cause:** The lists considered only the recorded holders and shards.
- **Fix:** While a group counts former copies on a peer that is not retired, each unreadable version from before the last of those rebuilds is listed as waiting. `revoke --absent-for` needs `--force` for such a peer while a document is lost, and the preview warns of it.
- **Cost:** The ledger has only the number of former copies, so some waiting documents are in fact lost. They are listed as lost once that peer has returned or is revoked.
- **Test:** `TestDocumentWithAFormerCopyWaitsForThatPeer`, `TestFormerCopiesAreInUseOnlyBesideALostDocument`.
