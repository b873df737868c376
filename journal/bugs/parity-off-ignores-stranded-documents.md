# `parity=off` and `revoke --dry-run` ignored documents that depend on other holders

- **Found by:** Independent testing of parity.
- **Symptom:** `parity=off` passed beside stranded documents, and 45 to 87 of 200 were lost. A dry run listed 26 documents where 131 were lost.
- **Cause:** One counted only what could be decoded at that moment, and the other only the records that name the given peers.
- **Fix:** `parity=off` is refused beside any document that may return. The dry run asks each group which documents need the shards of those peers.
- **Test:** `TestParityStaysOnBesideADocumentThatWaitsForItsShards`, `TestRevocationPreviewListsTheDocumentsThatNeedThePeersParity`.
