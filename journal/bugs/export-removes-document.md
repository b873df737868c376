# `export` deleted the file of a document that is named like its temporary files

- **Found by:** A reading of the code by an independent tester, confirmed on real processes.
- **Symptom:** After an import of a directory that a killed export had left, each export first deleted that file. If the document was unreadable, that was its last copy.
- **Cause:** Leftovers are removed before the first write to a directory, when the listing has not yet shown which names are documents.
- **Fix:** A leftover is removed only after its group has answered that there is no document of that name.
- **Cost:** One lookup for each leftover. Those of a group without a majority stay until the next export.
- **Test:** `TestExportKeepsTheFileOfAnUnreadableDocumentThatIsNamedLikeATemporaryFile`.
