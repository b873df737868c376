# `import` checked no bag below its directory

- **Found by:** Independent testing as an archivist.
- **Symptom:** A corrupt bag in a directory of bags was stored and signed, with exit code 0.
- **Cause:** Only the top directory was tested for `bagit.txt`.
- **Fix:** The walk checks each bag that is not inside another. A bag that is invalid, or has an entry that cannot be stored, is left out whole, and the rest of the tree is stored.
- **Cost:** Each bag is read twice, and the import keeps the state of its files in memory.
- **Test:** `TestImportStoresOnlyTheCompleteBagsOfADirectory`.
