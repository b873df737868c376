# After an outage, `put` advised adding storage

- **Found by:** An independent tester of the clients, on real processes.
- **Symptom:** `no_receiver` in an almost empty archive, if the majority returned just before the timeout.
- **Cause:** The last stream had 170 ms left, and its end counted as a stall of the receiver.
- **Fix:** A stream that had less than one ping's timeout ends with the store's timeout.
- **Cost:** None.
- **Test:** `TestStoreThatStartsAtItsDeadlineBlamesNoReceiver`.
