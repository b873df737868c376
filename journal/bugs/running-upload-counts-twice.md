# A running upload counted twice against the quota

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** During an upload of 55 MB, a peer with 100 MB refused an evacuation of 2 kB.
- **Cause:** The store had reserved the stream's space, and admission subtracted it again. The simulator's disk reserved nothing.
- **Fix:** Admission counts a stream only until the store does. The simulated disk reserves space too.
- **Cost:** Between those two moments an offer can be accepted whose stream then finds no space.
- **Test:** `TestRunningUploadCountsOnceAgainstTheQuota`.
