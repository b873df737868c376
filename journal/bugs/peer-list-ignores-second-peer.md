# A peer list ignored the second peer of a line

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** `ID1 (Ada), ID2 (Sam)` alerted one peer, with exit code 0.
- **Cause:** Only the second field was checked for a further peer.
- **Fix:** Every field is.
- **Cost:** None.
- **Test:** `TestParsePeerReferences`.
