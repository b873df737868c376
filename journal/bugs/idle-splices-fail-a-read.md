# A read failed on the idle splices of a stopped relay

- **Found by:** An independent tester of the clients, on real processes. A variant of its script found the case of a new read.
- **Symptom:** After concurrent reads from an outbound-only holder, one of its relays was paused. A running read failed after 13 s with `holder_unreachable`, and a new one waited until its timeout. The other relay was healthy.
- **Cause:** Each attempt took the next idle splice, and never dialled. The kernel of a stopped relay still acknowledges bytes, so no splice proved stale.
- **Fix:** An exchange that fails on a splice closes the idle splices to that peer. A read on a reused splice sends a probe with its request, which the holder echoes at once, and dials again after 6 s without that echo.
- **Cost:** One small frame each way for a relayed read. A read that is cancelled while it waits for bytes costs the next ones a handshake.
- **Test:** `TestStalledSpliceClosesTheIdleSplicesOfItsPeer`, `TestNewReadAvoidsTheIdleSplicesOfAStoppedRelay`.
