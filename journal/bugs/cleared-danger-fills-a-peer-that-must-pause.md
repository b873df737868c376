# A cleared danger or alert filled a peer that had to pause

- **Found by:** Independent testing of overload and volunteers' limits.
- **Symptom:** An empty peer outside its active hours accepted rotation after `danger --clear` or `alert --clear`, and then paused with 119 of 1,000 documents. Without parity they were unreadable until its next hours.
- **Cause:** Lifted limits postponed the start of the planned stop. When they applied again, one check began that stop and ended the process. The 10 s for announcing a return to service had widened this interval from at most 1 s.
- **Fix:** A due pause always begins the planned stop, so the peer refuses copies and seats before its danger ends. Lifted limits delay only the end of that stop, which then lasts until the handoffs are complete or have stalled for a minute.
- **Cost:** After a cleared danger, the remaining handoffs may exceed the active hours or the monthly traffic, as the evacuation did. If the pause ended during the danger, the peer restarts once before it accepts copies.
- **Test:** `TestPeerAcceptsNothingBetweenAClearedDangerAndItsPause`, `TestPeerCompletesItsHandoffsBetweenAClearedDangerAndItsPause`
