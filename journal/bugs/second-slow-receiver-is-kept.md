# A large document stayed with its second slow receiver

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** After two receivers with 1.6 Mbit/s, 32 MiB left a 20 Mbit/s uplink 129 s after its epoch.
- **Cause:** The sender expected at most the pace of an ordinary stream from another receiver, and half of that after one failure.
- **Fix:** For a transfer that would miss the grace period, it expects the unused part of the uplink. Each failure still lowers that.
- **Cost:** If every receiver is slow, such a transfer starts again a few more times, for about 8 s each.
- **Test:** `TestLargeDocumentLeavesThreeSlowReceiversInARow`.
