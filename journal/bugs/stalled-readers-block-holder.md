# Stalled readers made a holder refuse other reads

- **Found by:** An earlier independent tester, on real processes. The script was lost, so the case was rebuilt in the simulator.
- **Symptom:** A few stopped downloads got all other reads refused as `overloaded`. On real processes, 20 stopped readers at 20 Mbit/s did not show it.
- **Cause:** Each admitted body reserved a rate, whether or not it used it.
- **Fix:** Every 2 s the reserved rate that was not used becomes available again.
- **Cost:** Readers that resume share the rate with more others. 128 stalled large reads still take all buffers until their timeout: beside 150, another read took 25 s.
- **Test:** `TestStalledReadersLeaveTheirRateToOthers`.
