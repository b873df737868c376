# A new witness kept its group's documents while rotation was paused

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 90 s after a repair it still had 7 to 9 copies.
- **Cause:** A pause stopped every handoff except those of an evacuation.
- **Fix:** A witness hands off its group's copies after 50 s of a pause too, which is within the grace period of P5. A first fix waited 10 minutes, and so failed the tester's case. It also missed kept copies, which now leave with their next check.
  No delay at all was tried too. Every learner then moves documents, even one that is removed again, and so does a recovery while the operator reads its report.
- **Cost:** A repair, a recovery or a salvage moves documents in a pause. For 50 s the witness has both them and their log.
- **Test:** `TestNewWitnessHandsOffItsGroupInAPause`, `TestNewWitnessHandsOffAKeptCopyInAPause`.
