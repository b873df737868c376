# One read error made `audit` call all copies of a holder stranded

- **Found by:** An independent tester of the dashboard, in a browser.
- **Symptom:** The intact copies of that holder were not checked.
- **Cause:** An I/O error fails a whole `VerifyCopies` request.
- **Fix:** `audit` bisects such a request, which also works with peers of earlier releases.
- **Cost:** Two requests for each level of the bisection.
- **Test:** `TestReadErrorHidesOnlyItsOwnCopy`.
