# Beside a slow learner, a bulk delete delayed evacuations and stores

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** `danger --wait` took 14 to 29 s instead of 5, and blamed the connection. A `put` took 9 to 21 s.
- **Cause:** A leader with a slow learner admits a new transfer only below 4 uncommitted commands. Deletes counted, and their own limit is 1,024.
- **Fix:** Deletes do not count against the limit of a new transfer, with or without a learner.
- **Cost:** A leader can have 1,280 uncommitted commands instead of 1,024.
- **Test:** `TestUncommittedDeletesTakeNoSlotFromTransfers`.
