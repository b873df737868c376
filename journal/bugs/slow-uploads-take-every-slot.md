# Slow uploads stopped rotation and evacuation

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** Beside 90 to 140 slow `put` commands, nothing moved until they ended.
- **Cause:** One count covered all incoming streams. A peer admitted 256 stores, but refused rotation from 24 and an evacuation from 64.
- **Fix:** Stores do not count against handoffs. A handoff that has run for 10 s counts only towards four times the limit.
- **Cost:** A receiver can have 512 streams instead of 256.
- **Test:** `TestSlowUploadsBlockNeitherRotationNorEvacuation`.
