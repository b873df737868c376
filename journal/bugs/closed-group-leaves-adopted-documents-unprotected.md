# A closed group left adopted documents with one copy

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** A raid took three witnesses and the holder of a document whose overwrite was staged. The recovery served the staged version, which ended the stripe of the previous one. One peer slept, so the group stayed closed, and the loss of one more holder destroyed the document.
- **Cause:** A closed group derived no parity, for as long as any peer was away. Without a survivor, that left all its documents with one copy.
- **Fix:** Once it awaits no former witness, a closed group makes new stripes, whose random IDs no merge can have. It also marks missing holders and repairs those stripes: the first fix did not, and a tester lost documents after the death of an encoder. The second fix still spared the stripes of a survivor, and another tester lost 6 and 13 of 300 documents to six holders that died 45 s apart. It now repairs those too, and a row that a recovery finds cancels the pending outputs of its stripe. The third still replaced no stripe that had lost its rows, as those of a lagging survivor have, and one holder's loss cost 9 and 13 documents. So each restriction that was kept for caution lost data; only removals now wait.
- **Open:** Until that stripe exists, neither version has parity. Two ways to close the window were rejected:
  - Serving the previous version. The lost majority may have acknowledged the staged one, and a survivor that lags by two entries cannot tell. That would trade a rare loss for a more frequent stale answer.
  - Keeping the previous version in its stripe. That needs members without records in every measure, merge and snapshot, and a read path that decodes a kept version.
- **Cost:** Encoding work in a closed group. It needs format version 2.
- **Test:** `TestClosedGroupProtectsTheDocumentsThatItHasAdopted`, `TestClosedGroupReplacesTheStripesOfALostEncoder`, `TestClosedGroupRepairsTheStripesOfItsSurvivor`, `TestClosedGroupReplacesAStripeThatHasLostItsRows`, `TestAdoptedRowCancelsTheFillOfAClosedGroup`, `TestKnownIssueRecoveryTradesAProtectedVersionForAStagedOne`.
