# A leader that could not reach the receiver aborted every long handoff

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** With one broken link, 64 MiB were sent 8 times in 300 s and never committed.
- **Cause:** A probe's timeout counted as proof that the receiver had stopped. Neither party heard of the abort before the last byte.
- **Fix:** The receiver reports every 4 s through any witness, which postpones the probe. The reply tells it of an abort.
- **Cost:** One request every 4 s for each long transfer. A leader of an earlier release ignores the report.
- **Test:** `TestLeaderThatCannotReachTheReceiverAbortsNoLiveHandoff`, `TestReceiverEndsTheStreamOfAnAbortedHandoff`.
- **Found in the first fix** by an independent tester: The receiver of a store did not report, so `put` sent 5 MB again and again. It now does. `TestLeaderThatCannotReachTheReceiverAbortsNoLiveStore`.
