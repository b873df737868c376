# Long streams kept small batches from starting

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** A document of 4 KB missed P5 behind 18 of 100 MiB.
- **Cause:** The long streams had every slot, and counted as filling the link.
- **Fix:** Up to three late, short handoffs may run beside long ones.
- **Cost:** Up to three more streams.
- **Test:** `TestLongStreamsDoNotBlockSmallBatches`.
