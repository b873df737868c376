# The dashboard hid a dead holder, the evacuation of parity, and a lasting outage

- **Found by:** Independent testing of the pages, in Chromium.
- **Symptom:** The dead holder of a decodable document was green. A peer with only parity left had no progress. In a large outage, the verdict alternated between a failure and "no current figures". A peer in danger had no name.
- **Cause:** The history ignored `CopyDamage`, and the progress counted only documents. An outage makes every survey late, and a late survey replaced the whole verdict. The dashboard opened the archive without the register.
- **Fix:** The history says "Read from parity", and the progress includes parity. A stale verdict keeps its failures, marked as the last known state, above the finding that the figures are old. The dashboard reads the register beside its profile.
- **Cost:** While surveys fail, a failure that has ended stays on the page, with its mark and its age.
- **Test:** `TestDashboardShowsToleranceADecodedDocumentAndTheEvacuationOfParity` and `TestDashboardKeepsAFailureWhileItsNextSurveyIsLate`.
