# A long `put` was not repeated after a concurrent write

- **Found by:** An independent tester of the clients, on real processes.
- **Symptom:** An upload of 35 s was refused as superseded, whereas one of 13 s was repeated and succeeded.
- **Cause:** A stream that completed counted towards the timeout, although it had made progress.
- **Fix:** The first such stream extends the deadline. Later ones do not, so a name that keeps changing still ends the store.
- **Cost:** Up to one more upload before a refusal.
- **Test:** `TestSupersededStoreIsRepeatedAfterAStreamThatOutlastsItsTimeout`.
