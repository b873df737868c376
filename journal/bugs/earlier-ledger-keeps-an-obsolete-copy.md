# The ledger of an earlier generation makes a recovery keep an obsolete copy (open)

- **Found by:** `TestChecksumSeeds`, with seed 4633.
- **Symptom:** A group lost its majority again during its recovery. The second recovery kept an overwritten copy that its read-only holder had not wiped, although every survivor knew the overwrite. The copy is not served and refuses no name, but `audit` exits with 4 until it is discarded.
- **Cause:** A witness that the group does not await merged its ledger of generation 0. That ledger has missed a generation, so its silence only withholds. `UnprovenBelow` is one limit for the whole group, and so also weakens the silence of the current survivor.
- **Rejected:** Leaving the limit unchanged. The merged horizons would then end versions that the missed generation may have served. A limit for each horizon needs another format of snapshots and merge pages.
- **Test:** `TestKnownIssueLedgerOfAnEarlierGenerationKeepsAnOverwrittenCopy`.
