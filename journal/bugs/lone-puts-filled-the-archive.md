# Sequential puts filled an archive at 5% of its storage

- **Found by:** Independent testing of the stripe rules, as a regression of the wait for parity.
- **Symptom:** From the 58th of 200 puts of 400 KB on, 143 failed with "no space" in an archive of 480 MB. Separately, an import could report that at 22%.
- **Cause:** Each awaited write gets a stripe of its own, with 11 rows, and only the compaction after six epochs merged those. A derivation of many stripes that fitted on no encoder counted as a full archive.
- **Fix:** Once an encoder uses a third of its storage, the leader merges sparse stripes outside the budget. Only a single stripe that fits nowhere shows a lack of space; a larger derivation is split.
- **Later:** In the same run, 2 or 3 of the last 25 puts still failed, with the archive near two thirds. [A lone write now takes 3.75 times its size](lone-writes-took-twelve-times-their-size.md).
- **Tests:** `TestLoneWritesShareStripesOnceSpaceIsShort`, `TestLoneWritesTakeAtMostFourTimesTheirSize`.
