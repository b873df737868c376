# A failed derivation spent the budget of repair

- **Found by:** Independent testing of the core.
- **Symptom:** One restart of an encoder delayed the rebuild of a document of 4 MB by a whole epoch, and all other budgeted repair of its group.
- **Cause:** The leader charged a derivation before its search for an encoder, and gave nothing back.
- **Fix:** An attempt without a transfer costs nothing. A failed transfer costs 2 s, and four times as much for each further failure in a row, up to its full pause.
- **Cost:** A group whose derivations read their sources and then fail can exceed its budget by five derivations.
- **Test:** `TestFailedRebuildSpendsLittleOfTheBudget`.
