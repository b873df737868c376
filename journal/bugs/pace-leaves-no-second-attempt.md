# One crash of a receiver made a large document late

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 256 MiB stayed for 674 s, with a limit of 660 s.
- **Cause:** The last byte was paced to leave at 96 to 98% of the epoch, and a second attempt starts from the first byte.
- **Fix:** A stream ends early enough for a timeout and a second attempt to fit in the grace period.
- **Cost:** Large documents move slightly more often. A link that cannot send a document twice in the limit has no second attempt.
- **Test:** `TestPaceLeavesTimeForASecondAttempt`.
