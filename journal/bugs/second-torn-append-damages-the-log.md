# Two torn appends passed for a damaged witness log

- **Found by:** A reading of the code by an independent tester of the core. A unit test confirmed it; it was not reproduced on real processes.
- **Symptom:** After a power failure during an append, and another during the next one, the log counted as having lost a record, which disqualifies replicas.
- **Cause:** A torn frame is recognized by a sector of zeros. The remains of the first frame filled the sectors that the second had not written.
- **Fix:** The first append durably zeroes such remains beforehand.
- **Cost:** One write and one fdatasync after a torn append.
- **Test:** `TestTornAppendAfterATornTailIsDropped`.
