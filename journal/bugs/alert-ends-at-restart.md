# An alert on a default failure domain ended when the peer restarted

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** A peer behind NAT took documents again without any `--clear`.
- **Cause:** The default domain is the peer's host at each start, and the alert matched only that string.
- **Fix:** The order also names the domain's present peers by ID, and `--clear` finds them there. An alerted peer keeps its domain at a start, which covers those that joined later.
- **Cost:** 18 bytes in the order for each peer of the domain.
- **Test:** `TestDomainAlertNamesItsPeersByID`, `TestDomainAlertFollowsAPeerThatChangesItsDomain`, `TestAlertedPeerKeepsItsDefaultDomain`.
