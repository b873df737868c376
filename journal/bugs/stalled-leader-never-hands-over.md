# A leader with 1% of a processor never handed over

- **Found by:** Independent testing of the core.
- **Symptom:** The leader ran for 10 ms in every second. About 40% of the puts failed beside four idle voters, and once a document was held for 198 s.
- **Cause:** Its heartbeats came often enough to prevent an election. It yielded only on an uplink that was measured as unlimited, and only if a poll was slow. A poll on a fast link fits into 10 ms.
- **Wrong guess:** That the polls timed out. A simulated leader with the same pauses was replaced, so only real processes showed it.
- **Fix:** A leader whose ticks are mostly late is stalled, whatever its uplink. It hands over to a voter with a latency of at most 33 ms.
- **Cost:** A machine that stalls all its peers changes their leaders up to every 30 s.
- **Test:** `TestLeaderWithOnePercentOfAProcessorHandsOver`.
