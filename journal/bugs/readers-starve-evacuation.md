# Readers starved an evacuation

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** With 20 readers, `danger --wait` took 393 s for 30 MB that the link sends in 13 s.
- **Cause:** Reads got 5% of the uplink, and an unmeasured uplink was 0, which meant no limit. Reads that waited for their turn also kept an old rate.
- **Fix:** While an evacuating or late stream waits for the network, reads get a share of what the handoffs deliver. A read takes the rate when its turn comes.
- **Cost:** Reads of such a holder are slow or refused until 10 s after its last stream.
- **Test:** `TestReadersDoNotStarveTheEvacuationOfAnUnmeasuredUplink`, `TestEvacuationWithoutAReceiverDoesNotLimitReads`.
