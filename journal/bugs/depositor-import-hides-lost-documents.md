# A depositor's import succeeded with lost documents

- **Found by:** Independent testing of collections.
- **Symptom:** After a holder's loss, the `import` of a collection's depositor exited with 0, although 109 to 140 of its 2,000 documents could never be read.
- **Cause:** The repair of stranded documents skips a file without a record, as deleted. Such a depositor gets no records.
- **Fix:** It reports each stranded file as a failure. Any other repair that stores nothing waits for the current version again.
- **Cost:** None.
- **Limit:** A depositor still cannot store the lost document again: `TestKnownIssueDepositorCannotStoreALostDocumentAgain`.
- **Test:** `TestImportOfADepositorNamesTheFilesThatItHasLost`.
