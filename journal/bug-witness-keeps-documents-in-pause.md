# Partly open: a new witness kept its group's documents while rotation was paused

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 90 s after a repair it still had 7 to 9 copies.
- **Cause:** A pause stopped every handoff except those of an evacuation.
- **Fix:** A witness hands off its group's copies after 10 minutes of a pause too. Doing so at once was built, and passed the tester's case. It was withdrawn because recoveries and the balancing of replicas then moved documents within seconds of a pause: many process tests rely on them staying, and some failed. Those tests must follow the holder before the delay can go.
- **Cost:** A repair or a salvage moves documents in a long pause.
- **Test:** `TestNewWitnessHandsOffItsGroupInALongPause`, `TestKnownIssueNewWitnessKeepsItsGroupInAPause`.
