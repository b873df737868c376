# Peers that had started together checked their addresses together

- **Found by:** The counts of handshakes in two runs on many machines.
- **Symptom:** Ten minutes after their start, nearly all peers made their full check of reachability within one minute. That fell into a storm, where it was 4.4 of a peer's 38 handshakes, and in another run into a heal.
- **Cause:** The interval was the sum of 30 random pauses, which varies by only 16 s.
- **Fix:** The interval itself is random, from 5 to 15 minutes.
- **Cost:** A change that the cheap check misses is found up to 5 minutes later, and on average as soon as before.
- **Test:** `TestFullChecksOfPeersThatStartTogetherAreSpread`.
