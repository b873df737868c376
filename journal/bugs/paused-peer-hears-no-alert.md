# A paused peer kept its documents through an alert

- **Found by:** A comparison of the promises with each other.
- **Symptom:** A peer that was switched on outside its `active_hours` had documents, and an alert on it changed nothing until those hours began.
- **Cause:** A paused peer had no socket, whatever it had failed to hand off.
- **Fix:** While it has a document, it pulls the orders from one random peer each minute, without listening. An alert on it is saved, and starts the peer, which evacuates and pauses again.
  The polls are counted. Under `max_monthly_traffic` they spread what remains, with half of the margin, over the rest of the month, so that limit still holds. After a month of 100 GB is used up they are under 2 minutes apart, and after one of 12 MB up to a day.
- **Rejected:** Staying online until the disk is empty. A peer without a receiver would then ignore its volunteer's limits for good.
- **Cost:** 6 kB a minute in the test, about 9 MB a day, outside the active hours and in a manual pause, but only on a peer that still has documents. A peer with only parity or a witness log still hears nothing.
- **Test:** `TestAlertReachesAPausedPeerThatStillHasDocuments`, `TestAlertPollsOfAPausedPeerStayWithinItsMonth`.
