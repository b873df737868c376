# Batches without a receiver starved the others

- **Found by:** An earlier independent tester, on real processes. The script was lost, so the case was rebuilt in the simulator.
- **Symptom:** Documents that had a receiver neither rotated nor evacuated in time.
- **Cause:** The oldest batches went first, and each search held its slot until a silent peer timed out.
- **Fix:** Such batches take turns behind the others and claim no uplink. Only one search waits for a suspect peer.
- **Cost:** A receiver that returns is noticed up to 2 s later.
- **Test:** `TestBatchesWithoutAReceiverDoNotDelayTheOthers`.
