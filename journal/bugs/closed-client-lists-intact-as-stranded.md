# `Close` during `List` yielded intact documents as stranded

- **Found by:** An independent tester, on real processes.
- **Symptom:** Up to 43 of 300 such listings returned records and no error.
- **Cause:** After the holders' checks the listing tested its context, but not whether the client had been closed.
- **Fix:** It tests both.
- **Cost:** None.
- **Test:** `TestListingOfAClosedClientHasNoIntactDocumentAsStranded`.
