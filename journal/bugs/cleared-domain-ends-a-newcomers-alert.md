# An alerted peer lost its alert by moving into a cleared domain

- **Found by:** An independent tester of the operator's tools, as a lead. Real processes confirmed it.
- **Symptom:** One alert named two peers, of which one was switched off. The domain of the other was cleared. The first then started at that address, and accepted documents.
- **Cause:** The clear order of a domain also listed the other alerts on its peers, and applies to every future peer of the domain.
- **Fix:** `--clear` ends those alerts with a separate order that names only the present peers. The order with the domain lists only the alerts on that domain.
- **Cost:** One more order in that case.
- **Test:** `TestAlertFollowsAStoppedPeerIntoAClearedDomain`.
