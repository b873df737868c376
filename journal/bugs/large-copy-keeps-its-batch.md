# A document that fitted on no receiver kept the rest of its batch in place

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** 155 of 200 small documents stayed on a peer in danger, behind one of 3 MB.
- **Cause:** Halving a refused batch ended at its first copy.
- **Fix:** After a refusal the smallest copies go first, also in a rescue.
- **Cost:** None.
- **Test:** `TestCopyThatFitsNowhereDoesNotKeepItsBatch`.
