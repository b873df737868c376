# A hung or slow encoder kept its derivations for good

- **Found by:** Independent testing of parity, with a frozen file system, and of limits, with a disk of 0.15 MB/s.
- **Symptom:** Documents on healthy holders got no parity and no rebuild, and `import` failed. Four such derivations blocked a group. A dead encoder cost 36 s.
- **Cause:** The leader aborted a transfer only if its receiver did not answer. A handoff also has its sender's stall timeout, but a derivation has no sender.
- **Fix:** [Each derivation has a deadline for progress](../encoder-timeout.md). An encoder with outputs is pinged at once, and counts as missing while it announces a fault that keeps it from sending.
- **Cost:** One probe a second for each derivation that lasts longer than one. Where every disk is slow, a group wastes its first attempts. `ProbeTransfer` has one more field.
- **Same kind:** Independent testing of the core found an encoder that could not dial after its commit, and kept its rows for half an hour. It is now replaced after 22 s. The simulated encoder did not use its disk before its keys, so no test could hang it.
- **Test:** `TestFailedEncoderIsReplacedWithinSeconds`, `TestEncoderTimeoutGrowsWhereEveryDiskIsSlow`, `TestEncoderThatCannotDialIsReplacedAfterItsCommit`.
