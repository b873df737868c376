# A late merge took intact rows for lost

- **Found by:** The simulator's oracle of tolerance, in `TestParityWaitsForTheOnlySurvivorThatKnowsItsStripes`.
- **Symptom:** After a recovery, a fill replaced four intact rows, and left a protected document below its target. A delete would have passed unchecked too.
- **Cause:** The holders were asked while the group knew no stripe, so it adopted none of their rows. A returning witness then added the stripes, and the recovery finished at once. The rows counted as lost until each holder rescued its own.
- **Fix:** From format version 2 on, a merge has the holders of its unrecovered rows asked again.
- **Cost:** One more listing for each such holder. If it has gone away since, the recovery awaits it.
- **Test:** That test, whose entries the oracle now checks.
