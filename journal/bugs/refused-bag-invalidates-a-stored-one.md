# A refused bag made the stored one invalid

- **Found by:** Independent testing as an archivist.
- **Symptom:** A second bag under a used prefix had a conflict at its manifest, but its payload was stored. With `--overwrite`, or another algorithm, the import even exited with 0.
- **Cause:** The files of a bag were stored independently.
- **Fix:** The import lists the prefix, and refuses a bag beside a payload file or manifest that it lacks. A collection's depositor cannot list, and asks for each name that a manifest can have.
  The import then compares the tag files that exist, stores the others, and only then stores the payload.
- **Second fix:** Independent testing of that fix imported two bags of different algorithms at once, and both passed the check. The import now asks for foreign manifests again after its tag files, and at its end.
  Both imports then fail and leave their tag files, because no name is common to all bags but `bagit.txt`, which is equal. One that stalls between its check and its store until the other has ended still adds its manifest, and reports that.
- **Cost:** A bag needs a listing from every group, and one more round of stores. `--skip-bag-check` omits both. A depositor does not see loose documents under the prefix that belong to no bag.
- **Test:** `TestRefusedBagLeavesTheStoredOneValid`, `TestImportReportsABagThatAConcurrentOneHasInvalidated`.
