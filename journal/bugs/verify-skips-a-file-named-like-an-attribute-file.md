# `verify --against` passed a different `.CUSTODY-ATTRIBUTES.JSONL`

- **Found by:** Independent testing of clients.
- **Symptom:** It exited with 0, although the file differed from its document.
- **Cause:** It shared the export's refusal of that name, and so counted the document as one without a file.
- **Fix:** Only the export refuses the name.
- **Cost:** None.
- **Test:** `TestVerifyComparesAFileThatIsNamedLikeAnAttributeFile`.
