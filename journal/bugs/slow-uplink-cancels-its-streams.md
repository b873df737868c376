# A holder on a slow uplink took too much, and cancelled its own streams

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** Holds of up to 643 s at 1.2 Mbit/s, and without end at 256 kbit/s, with a limit of 180 s.
- **Cause:** A peer assumed 1 Mbit/s without measuring. The unsent bytes of a cancelled stream counted as delivered, and bursts of acknowledgements raised the estimate too (78 KB/s on 32). Each stream was credited with all the unused uplink, and so blamed its receiver. With those fixed, 15 TCP flows still shared 32 KB/s and timed out, which the simulator's fluid links do not show.
- **Fix:** A peer measures from 1 MiB. Only acknowledged bytes count, less an allowance of 128 KiB for bursts. Streams share the unused uplink. Only as many run as can have 16 KiB/s, and their pace fills the link.
- **Cost:** Small archives send padding too. Traffic alone raises an estimate only to 64 KiB/s below the true rate.
- **Test:** `TestSlowUplinkIsMeasuredBeforeItHoldsTooMuch`, `TestSlowUplinkRunsFewStreams`, `TestClosedStreamCountsNoBufferedBytesAsDelivered`.
