# Clearing one domain ended another alert on a peer that had moved

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The peer took documents again, although nobody had cleared its second alert.
- **Cause:** The clear order listed every known alert, and named the former peers of the domain.
- **Fix:** A clear order lists only the alerts on its own scope. Moved peers get a separate order, with only the alerts of that domain.
- **Cost:** One more order if a peer has moved.
- **Test:** `TestClearOfADomainKeepsOtherAlertsOnAMovedPeer`, `TestClearedPeerObeysTheAlertOfItsNextDomain`.
