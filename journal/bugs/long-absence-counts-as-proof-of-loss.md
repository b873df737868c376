# An absence beyond `rebuild_after` counted as proof of loss

- **Found by:** Independent testing of the core, in two ways.
- **Symptom:** Six of 15 holders were cut off for longer than `rebuild_after`, and deletes then passed unchecked. One of the six was destroyed and five returned, and 1 to 2 of 100 untouched documents were lost.
  And a group removed the only stripe of a confirmed write, whose holder was destroyed, while its encoder was switched off with every row.
- **Cause:** A revoked holder and one that was only absent got the same mark, and the remaining shards omitted both. A stripe that could not be repaired without those holders thus counted as lost, and nothing guarded it. The simulator's oracle took that mark from the ledger.
- **Fix:** The mark says whether the holder may return. Its shards then remain for every guard, and `rebuild_after` only starts the rebuilds. The oracle accepts the mark only for a retired peer.
- **Cost:** Deletes and overwrites in a stripe that cannot decode are refused until its absent holders return or are revoked. That includes `import --repair-only --force`. Each error says so, and that of a delete names the holders. `MarkHolders` and the snapshot have a new field, which only format version 2 sets.
- **Test:** `TestStripeOutlastsAnEncoderThatIsAwayBeyondTheRebuildDelay`, `TestDeletesSpareAStripeThatNeedsHoldersWhoAreAwayBeyondTheRebuildDelay`.
