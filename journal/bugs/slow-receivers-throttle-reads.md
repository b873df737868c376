# Slow receivers throttled the reads of a holder with a fast uplink

- **Found by:** An independent tester of the fix for readers that starved an evacuation, on real processes.
- **Symptom:** While a leaving peer sent to a receiver with 5 Mbit/s, a read of 30 MB took 64 s instead of 0.1 s. In a late rotation the previous release took 59 s too.
- **Cause:** Reads got a share of what the handoffs delivered, or of a measurement that had found the receivers' downlinks.
- **Fix:** Reads yield for 4 s. If the handoffs then leave most of the uplink unused, or its rate is unknown, reads are exempt until the handoffs lose 30% of their rate for 4 s, and for at most 20 s under load. They then yield again, twice as long each time, up to 32 s. A first version exempted reads only from the share of the delivery rate, and the measurement throttled them as before. A second ended the exemption after one slow window, which noise caused.
- **Cost:** Readers can take an unmeasured uplink from an evacuation for about 4 s in each trial. While handoffs are on time, reads still follow the measurement.
- **Test:** `TestEvacuationToSlowReceiversDoesNotThrottleReads`, `TestLateRotationToSlowReceiversDoesNotThrottleReads`, `TestReadersDoNotStarveTheEvacuationOfAnUplinkThatHasSlowedDown`.
