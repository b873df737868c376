# A recovery over a slow downlink rebuilt healthy groups

- **Found by:** An independent tester of the operator's tools, with a limited downlink.
- **Symptom:** At 512 kbit/s, `recover-group --all` reported 8 or 9 of 9 running witnesses as unreachable. With `--accept-stale` it rebuilt up to 736 healthy groups of 1,024.
- **Cause:** The replies to the poll total 1.2 MB and arrive concurrently, but each had 6 s.
- **Fix:** The poll gets one more reply timeout for every 64 groups, and a failed one is repeated after the others. Independently of timing, no group is rebuilt if the voters that have answered the run's ping but not its poll would complete a majority.
- **What went wrong on the way:** With only the longer timeout, one of two runs still listed a running witness. Witnesses reset connections during the congestion, hence the repetition.
- **Cost:** A peer that goes silent between the ping and the poll delays a run over 1,024 groups by up to 204 s, and the command may have to be repeated. A voter that only ever answers pings can block a recovery until it is switched off or revoked.
- **Test:** `TestGroupWhoseVotersAnswerOnlyThePingIsNotRebuilt`, `TestPollOfManyGroupsWaitsForSlowReplies`, `TestFailedPollIsRepeated`.
