# A client forgot parity and chunks

- **Found by:** Independent testing of administration, and of recorded client histories.
- **Symptom:** Beside peers that were late for an upgrade, or inside `OpenAndRun`, a client called the archive not finalized. `import` then exited with 0 without waiting, and large documents were refused.
- **Cause:** The client took its settings from the last view, although an earlier release's view lacks those of parity. It also read them before it had any view.
- **Fix:** A view without the parity format, or of a peer without a lease, replaces no better one. A call waits for the first views, and believes "not finalized" only if the group's leader agrees.
- **Cost:** One more round trip for each write to an archive that has no parity format.
- **Limit:** Views have no revision, so a client follows `parity=on` only with its next comparison of views, within 20 s.
- **Test:** `TestOutdatedViewDoesNotReplaceTheSettings`, `TestCallBeforeTheFirstViewKnowsOfChunksAndParity`.
