# The reading page presented old and truncated results as current and whole

- **Found by:** Independent testing of the pages, in Chromium.
- **Symptom:** For a minute, a search missed a new document, listed a deleted one, and answered a revoked reader, even with every peer stopped. A text whose read broke off looked complete.
- **Cause:** Searches shared a listing for a minute, and an older listing was shown while a new one ran. A frame does not report a short body.
- **Fix:** A view gets only a listing that started after its first request. At most two listings of one directory run, and a further request replaces the newer, so the older always ends. The script loads a text or an image, and shows it only when it is whole.
- **Cost:** Each search and each further page lists again. Among 100,000 documents, a later search took 1.0–1.7 s on an overloaded machine, like the first; it took 0.1 s before. Pages of a changing directory no longer come from one listing.
- **Test:** `TestSearchIsCurrentAndRefusesARevokedReader`, `TestViewerShowsOnlyWholeDocumentsAndExplainsARefusedDownload`, `TestEverySearchListsAgain` and `TestStreamOfRequestsLetsTheFirstListingEnd`.
