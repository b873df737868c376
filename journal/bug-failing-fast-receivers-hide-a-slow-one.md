# Failing receivers were chosen for ever beside a slow one that worked

- **Found by:** Further seeds of `TestLastingFaultSeeds` (8002009), in the simulator.
- **Symptom:** A holder sent 45 streams to two peers that failed each, and never one to the only working receiver. It broke P5.
- **Cause:** The document would have made that receiver late. The search for a faster peer then outranked the rule that a failed receiver goes last, and so did the order among peers that had declined.
- **Fix:** Once a batch has backed off twice, a failed receiver follows every other. Before that it keeps its rank, so that one broken stream does not send a large document to a slow uplink.
- **Cost:** The document can then be late on the slow peer.
- **Test:** `TestSlowReceiverIsChosenIfEveryFastOneFails`.
