# The dashboard showed a green "disk empty" beside copies

- **Found by:** An independent tester of the dashboard, in a browser.
- **Symptom:** Beside a frozen peer each survey took 6 s, and missed a peer's whole return to service. Its earlier report stayed on the page.
- **Cause:** A report was withdrawn only if a survey saw the peer active or a record on it.
- **Fix:** A report is bound to the revision of the peer's record and to its clear orders. The dashboard pulls the directory every second, and checks that for each request. A survey asks such a peer again. A silent peer's report is hidden while a group does not answer.
- **Cost:** One comparison of directories a second while the page is open. The page can lag by that second and by gossip.
- **Test:** `TestDashboardWithdrawsAnEmptyDiskBesideASilentPeer`, `TestEmptyReportOfASilentPeerNeedsEveryGroup`.
