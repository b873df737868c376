# The original peer sometimes yielded to its empty duplicate

- **Found by:** One failure of a test under load.
- **Symptom:** Of two processes with one identity, the one that started with the documents stopped.
- **Cause:** By a reading of the log and the code, the duplicate had reported the copies as missing, so the original handed them off at once. Both were then empty, and the later start yields.
- **Fix:** A process counts at least the copies that it started with.
- **Cost:** None.
- **Test:** `TestSecondPeerOfOneInvitationStops`, which reaches this order only sometimes.
