# A store whose parity took longer than its timeout never succeeded

- **Found by:** Independent testing of the staged commit.
- **Symptom:** On uplinks of 20 Mbit/s, a `put` of 60 MB sent its bytes again every 30 s, and never stored them. A client of `ba9d0474` failed in the same way.
- **Cause:** The client allowed 11 s for each MB of a staged version, but only in its monitor. The receiver was silent meanwhile, so the connection's own timeout ended the stream. The simulator has a longer one. A released client knew of no such allowance.
- **Fix:** The receiver sends progress frames during that allowance, while the leader names no obstacle. The client's extension is gone.
- **Cost:** One frame a second for each waiting store.
- **Test:** `TestLargeStoreWaitsForItsParityBeyondItsTimeout`, with the current and the released client.
