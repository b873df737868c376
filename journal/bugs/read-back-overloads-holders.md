# The benchmark's read-back overloaded slow holders

- **Found by:** A repetition of the documented `custody bench --links mixed --scenario storm`.
- **Symptom:** The run failed, because 376 read-backs were refused as `overloaded`. The build 71a83a0 had 405.
- **Cause:** The benchmark's own load. Its 128 workers each wait for their read, so they accumulate at the slowest holders. One with 5 Mbit/s [admits](../read-admission.md) about 17 reads, and the others reached their timeout of 6 s.
  The links are not shaped in this phase, but a holder keeps its estimate. `export` and `verify` wait for their own reads instead.
- **Fix:** With lognormal sizes, the read-back looks up the holder, and runs at most 4 reads at each. Every refusal, also of that lookup, still counts.
  The documented command then read back all 7,999 objects without a refusal (1 run).
- **Cost:** One more quorum read for each object in the read-back.
- **Test:** `TestBenchReadBackDoesNotOverloadSlowHolders`. Without the fix, 37 of its 100 reads are refused.
