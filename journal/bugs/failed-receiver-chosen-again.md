# A holder retried one failing receiver for ever

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** A peer that accepted offers and failed each stream was chosen every 2 s.
- **Cause:** The only memory of the failure was a suspicion, which any heartbeat cleared.
- **Fix:** The receiver of a failed stream goes last for an epoch, and at least for 2 minutes. Earlier failures are retried first.
- **Cost:** One failure moves load away from a healthy peer for that time.
- **Test:** `TestReceiverThatAcceptsAndThenFailsGoesLast`.
