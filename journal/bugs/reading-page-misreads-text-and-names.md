# The reading page misread charsets, letters and file names

- **Found by:** Independent testing of the pages, in Chromium.
- **Symptom:** Text ignored its stored charset. A search for "lodz" missed Łódź, and Hindi and Thai words matched whatever their vowels. `a%20b` was saved as `a b`. A refused download replaced the page by a bare error.
- **Cause:** The charset was fixed. Folding removed every combining mark, and knew no letter with a stroke. Browsers decode percent signs in a plain `filename`. The link was an ordinary navigation.
- **Fix:** The stored charset is sent. Folding removes only marks that writers may omit, and maps such letters. The name is always sent as `filename*`. The link has the attribute `download`, and the page shows the cause of a refusal.
- **Cost:** A download also requests its first byte separately.
- **Test:** `TestViewerShowsOnlyWholeDocumentsAndExplainsARefusedDownload` and `TestSearchIsCurrentAndRefusesARevokedReader`.
