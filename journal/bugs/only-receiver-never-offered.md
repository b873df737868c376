# The only peer with space was never offered the document

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** Among 13 full peers a document moved once and never again, also in danger.
- **Cause:** A search asked the 12 most preferred of a sample of 16. The directory does not show a lack of space, so a peer with a penalty was cut off every time.
- **Fix:** Searches that find nobody continue one sweep over all eligible peers, and remember its last success. Stores use it too.
- **Cost:** A peer among full ones sends up to 256 further offers at once, and then 20 a second. One free peer among 12,000 full ones can so take 10 minutes to find.
- **Test:** `TestOnlyPeerWithSpaceIsOfferedTheDocument`, `TestSearchesAmongFullPeersStayWithinTheirBudget`.
