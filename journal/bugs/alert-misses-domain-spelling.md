# An alert missed a peer whose domain had a typographic apostrophe

- **Found by:** An independent tester of the operator's tools, on real processes. An uppercase `--advertise` was a lead from a reading of the code.
- **Symptom:** `alert --domain --wait` exited with 0, and that peer kept its documents.
- **Cause:** Domains were compared exactly.
- **Fix:** Alerts compare `protocol.GetTextKey`, as rosters do for names. The order names the matching peers by ID, so peers of earlier releases obey too.
- **Cost:** None.
- **Test:** `TestDomainAlertIgnoresTypography`.
