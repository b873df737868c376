# A new witness kept its group's documents while rotation was paused

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 90 s after a repair it still had 7 to 9 copies.
- **Cause:** A pause stopped every handoff except those of an evacuation.
- **Fix:** A voter hands off its group's copies in a pause too, also after a restart.
- **Cost:** A repair or a salvage moves documents in a pause.
- **Test:** `TestNewWitnessHandsOffItsGroupInAPause`.
