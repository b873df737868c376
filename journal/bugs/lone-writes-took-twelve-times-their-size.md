# A small archive stored 11 to 12 times its bytes

- **Found by:** Independent testing of placement.
- **Symptom:** 200 documents of 30 KB in the default 1,024 groups took 11.0 times their bytes, where `init --help` said 2 to 3. A lone large document failed for lack of space on one encoder in an archive that was a sixth full.
- **Cause:** No stripe spans groups, and one of fewer than four members had filler columns, so each of its 9 to 11 rows was as long as a member.
- **Fix:** From format version 2 on, such a stripe [cuts its members](../cut-stripes.md). The same case takes 3.6 times, and `init --help` says 2 to 4.
- **Cost:** Clients of `ba9d0474` cannot decode those stripes. A stripe of two or three members has two more objects.
- **Tests:** `TestLoneWritesTakeAtMostFourTimesTheirSize`, `TestStripesOfFewMembersAreSmallAndSurviveTheirHolders`, `TestNoConcurrentWritesTakeOverFourTimesTheirSize`.
