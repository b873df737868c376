# One file that fitted on no peer made `import` refuse the small files of its batch

- **Found by:** An independent tester of the core, with quotas of 4 MB.
- **Symptom:** 194 of 201 files failed with "no storage for 3001671 more bytes", also in each repetition.
- **Cause:** The client halved a refused batch until the large file was alone, and retried that until the deadline. The files behind it got its error.
- **Fix:** A batch that must be split is sent in the order of size.
- **Cost:** None.
- **Test:** `TestObjectsThatFitOnNoPeerFailNoOtherOfTheirBatch`.
