# The second of two overlapping imports reported a lost document

- **Found by:** Independent testing of large documents.
- **Symptom:** It exited with 1 and "1 of those documents are lost", although the document was intact.
- **Cause:** Both shared one upload, which the first commit ended. The group refuses its further chunks with `missing`, which is also the code of a lost copy.
- **Fix:** The client reports that refusal as `superseded`, with exit code 4.
- **Cost:** None.
- **Test:** `TestUploadThatAnotherStoreHasEndedReportsNoLoss`.
