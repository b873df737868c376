# An evacuation on an uplink that had slowed down cancelled its own streams

- **Found by:** The simulator's seeds with lasting faults.
- **Symptom:** After a fall from 20 to 1 Mbit/s, a peer in danger blamed 12 receivers in a row, and still had a document after 90 s.
- **Cause:** An evacuation never measured again, so by the stale estimate every receiver was slow.
- **Fix:** If most streams are slow, the sender measures before it cancels one.
- **Cost:** 3 s of padding in such an evacuation.
- **Test:** `TestEvacuationAfterAnUplinkHasSlowedDownKeepsItsStreams`.
