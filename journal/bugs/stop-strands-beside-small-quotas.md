# Beside many small quotas, a stopping peer kept most of its documents

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** With 6 unlimited peers and 20 of 500 kB, SIGTERM left 385 of 522 documents on a large one.
- **Cause:** A stop caps each receiver at three times the mean load. That mean counted the small peers, so every large one already exceeded the cap.
- **Fix:** The sender divides the mean by the share of its sampled peers that have storage for it. Full peers also report their load to a stopping peer, whose sample is empty after a restart.
- **Cost:** In such an archive, the last large peers of a shutdown collect more. Peers of an earlier release count as large.
- **Test:** `TestStoppingPeerHandsOffBesideManySmallQuotas`.
