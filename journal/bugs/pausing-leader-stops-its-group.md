# A leader that kept pausing stopped its group

- **Found by:** The simulator, after a tester had seen `ls` wait 18 s beside a leader that had been paused repeatedly.
- **Symptom:** A leader ran for 20 ms after each pause of 4 to 14 s. For as long as that lasted, no document rotated, stores were refused, and a holder in danger kept its copy, beside a healthy majority.
  Real processes on links without delay did not show it (4 runs, holds of at most 23 s): there the waiting requests complete in that time.
- **Cause:** Each pause extended the followers' election timeout, up to 20 s, and each heartbeat renewed that. A pause of 4 s starts a check of the leader's standing, which needs a round trip, so it answered no request.
- **Fix:** A follower sums the gaps of one leader that exceed the election timeout, until 30 s pass without one. Beyond 15 s it extends nothing, and draws a new timeout at each gap.
- **Cost:** A leader that is overloaded for long is replaced if its followers are not. One outage can still last 20 s, which the grace period covers.
- **Test:** `TestLeaderThatKeepsPausingDoesNotStopRotation`.
