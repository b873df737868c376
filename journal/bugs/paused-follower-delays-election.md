# A follower that had been paused delayed an election by 15 s

- **Found by:** A reading of the code.
- **Symptom:** For 30 s after its own pause, a follower waited 15 s longer for a silent leader.
- **Cause:** It took the pause for a gap between the messages of an overloaded leader.
- **Fix:** A gap counts only as far as the follower's own ticks ran.
- **Cost:** None.
- **Test:** `TestPauseOfAFollowerDoesNotDelayAnElection`.
