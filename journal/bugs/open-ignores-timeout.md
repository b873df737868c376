# `Open` gave up before its timeout

- **Found by:** A lead of an independent tester of the clients.
- **Symptom:** During a short outage, `Open` and each researcher command failed at once or after 10 s, in spite of a timeout of 30 s.
- **Cause:** The client compared the views of its contacts only once.
- **Fix:** It repeats that each second while no contact is reachable. A denial is still final.
- **Cost:** Beside a stopped archive, these commands fail only at their timeout, even `get --no-wait`.
- **Test:** `TestOpenOutlastsAnOutageWithinItsTimeout`.
