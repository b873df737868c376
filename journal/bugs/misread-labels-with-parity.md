# What a misread label loses in an archive with parity

- **Found by:** A review of the five known issues about misread labels, whose tests run without parity.
- **Check:** Each case ran on real processes, with parity and the newest format. The label files were replaced for good, so the copy could return only by a rebuild.

| Case | Result |
|---|---|
| A wipe has overwritten a label | The document is read at once, and rebuilt. |
| A stale page hides a spare, and the recorded holder is destroyed | The same, and the former holder becomes safe. |
| The labels are stale, alone or with `copies/checksum` and `copies/groups` | The group finds the loss without a read, and rebuilds. |
| A stale or zeroed page, and one witness survives | The recovery refuses the document and names `--accept-decoded`, which rebuilds it. |
| A stale or zeroed page, and no witness survives | Lost. The member keys were only in the ledger, so the group has no parity. |

- **Fix:** None was needed for the first four. For the last, [the disk has the files of a healthy one](stale-label-page-loses-its-bytes.md), and no record exists to contradict them.
- **What remains** is that last case, and a document without parity: `parity=off`, an archive before `upgrade finalize`, or an import that is not yet confirmed. The five known issues show the erased copy.
- **Test:** `TestParityRebuildsALabelThatAWipeHasOverwritten`, `TestParityRebuildsASpareThatAStaleLabelPageHasLost`, `TestParityRebuildsTheUnreadDocumentsOfAStaleLabelPage`, `TestRecoveryFromOneWitnessDecodesTheDocumentsOfAMisreadLabelPage`.
