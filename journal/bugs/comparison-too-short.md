# A comparison of views gave late contacts too little time, and a store ignored isolation

- **Found by:** A reading of the code against the stated limits of revoked witnesses.
- **Symptom:** The last of 40 contacts got 1 s instead of the stated 1.5 s. A short upload was acknowledged on an earlier comparison, although isolated witnesses had committed it.
- **Cause:** The grace period began before the poll had asked every candidate. A receiver did not pass on the mark of isolation.
- **Fix:** Each newly asked candidate restarts the grace period. The outcome of a store carries the mark, and then needs a new comparison.
- **Cost:** A comparison beside many silent contacts takes about a second longer. An outcome is one byte longer, also in a snapshot.
- **Test:** `TestComparisonGivesItsLastCandidateTheWholeGracePeriod`, `TestIsolatedOutcomeWaitsForAComparison`.
