# After a heal, abandoned offers blocked every write for 10 s

- **Found by:** The load generator's scenario `split`.
- **Symptom:** A quarter of the writes were answered in the 10 s after the heal.
- **Cause:** The offers of the split waited in their connections, and arrived together at the heal. Each reserved a slot for a sender that had given up, so receivers had 22 to 24 of their 24 slots reserved until those expired. They refused encodings and their outputs like rotation.
- **Fix:** An urgent offer may use 48 slots. Rotation still waits for the expiry, which is well within the grace period.
- **Cost:** A peer receives up to twice as many transfers at a time. Its disk's admission still applies.
- **Test:** `TestAbandonedOffersDelayNoWrite`, whose write took 9.6 s.
