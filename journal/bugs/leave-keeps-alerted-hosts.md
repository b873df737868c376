# After `leave` the disk kept the address of an alerted peer

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The directory file had an IP address that an alert named as a default domain.
- **Cause:** The reduced file kept every order.
- **Fix:** A peer that has left never starts again, so it keeps no entry at all.
- **Cost:** None.
- **Test:** `TestLeaveRemovesTheDomainsThatAlertsName`.
